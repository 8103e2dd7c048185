# The points that an XYZ list omits become land at 0 m

Finding: `xyz_omitted_points_as_zero`, by the tester of the clients (a model).

- **Trigger.** An XYZ list omits some points, and has another one with the elevation NaN, or -32768 or less.
- **Symptom.** Expected: the omitted cells are walls, and 5.46 km² are flooded. Actual: they are at 0 m, and 6.49 km² are, with status 0.
- **Cause.** GDAL declares a no-data value for omitted points only if it is below the list's minimum, and otherwise fills them with 0.
- **Fix.** A list with missing cells is copied to a grid in memory, with NaN for them. Reading a list takes up to 8 more bytes per cell.
- **Test.** The finding's script.
