# The direction in the .aux.xml file of an ASCII grid is ignored

Finding: `ascii_grid_direction_ignored`, by the tester of the clients (a model).

- **Trigger.** `gdal_translate` converts a netCDF file with `geospatial_vertical_positive = "down"` to an ESRI ASCII grid.
- **Symptom.** Expected: the flood of the original, as with GeoTIFF. Actual: land and sea are exchanged, with status 0.
- **Cause.** `copy_declarations` omits the metadata of the dataset, and the description of its band.
- **Fix.** It copies both.
- **Test.** The finding's script.
