# A later column replaced a CSV file's `z`

Finding: `csv_height_overrides_z`. Found by the tester of the operator's tools, a model.

- **Symptom.** With `x,y,z,height`, `tidemark-flood` flooded the terrain of `height`, with status 0.
- **Cause.** GDAL and `select_columns` took the last of several matching names.
- **Fix.** A header with several candidates for the elevation or a coordinate is refused, unless GDAL's choice is named `x`, `y` or `z`.
- **Tests.** The finding, and `RasterSources.AmbiguousColumnIsRefused`.
