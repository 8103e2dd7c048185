# NA in a gridded CSV file became ground at 0 m

Finding: `xyz_text_value_as_zero`, by the tester from outside (a model).

- **Symptom.** Each such cell flooded, with status 0.
- **Cause.** GDAL converts any word to 0, and only ESRI and GeoClaw grids had a check.
- **Fix.** `text_values.cpp` refuses a word or an empty field with its line, in XYZ, GRASS, Surfer, GXF, ZMap and ISG files.
- **Cost.** Such a file is read once more. A GRASS grid with `*` for missing cells is refused, because GDAL reads that as 0 too.
- **Tests.** The finding's script, and `RasterSources.WordAmongTextValuesIsRefused`.
