# An unevenly spaced XYZ list gets walls between its rows

Finding: `xyz_uneven_spacing_gives_walls`, by the tester of the clients (a model).

- **Trigger.** The rows or columns of an XYZ list are 100 m apart on land, and 200 m at sea.
- **Symptom.** Expected: a refusal, as for any uneven grid. Actual: walls keep the surge out, and 0.13 km² instead of 6.5 km² are flooded, with status 0.
- **Cause.** GDAL takes the smallest spacing for the cell size, and the rows between the listed ones for omitted points.
- **Fix.** A list is refused if a row or column has no point. One with a real gap must list a missing point in each.
- **Test.** The finding's script.
