# Text rasters that GDAL parses otherwise than they are meant

The tester of the operator's tools, a model, found these. Each gave another flood with status 0.

| Test in `tests/findings` | Cause | Fix |
|---|---|---|
| `csv_column_names_ignored` | GDAL ignores all column names unless it knows all three, so `latitude,longitude,elevation` was transposed | A header that contradicts GDAL's order is refused. The third column's name takes part in the check for depths |
| `ascii_grid_thousands_separator` | Each comma was a decimal comma, so `1,250` beside `912.5` became 1.25 | `NumberSeparators` compares the tokens of a file, and refuses possible thousands separators |
| `text_grids_misread_by_gdal` | GDAL ignores a GRASS `multiplier`, the minutes of a bound and surplus values, and splits a Surfer value at its comma | All four are refused. GXF grids get the same checks |

**Cost.** Such files must be saved again, as the message says.
