# A space in a CSV field shifted the elevation column

Finding: `csv_space_shifts_columns`. Found by the tester of the operator's tools, a model.

- **Symptom.** With `salt marsh` or `land use` before `z`, `tidemark-flood` took another field for the elevation, with status 0.
- **Cause.** GDAL also splits at spaces, and guesses the decimal separator from them. The check had parsed other fields than GDAL.
- **Fix.** `check_point_values` compares each point's elevation with GDAL's cell, and refuses a difference. If another column lies
  between the coordinates and `z`, each line needs as many fields as the header. Passing GDAL only three columns would not
  suffice, since `gdalbuildvrt` derives a VRT's type from the misread values.
- **Cost.** A second pass: a short run on a million points took 5.9 s instead of 3.8 s (once, on a busy machine).
- **Tests.** The finding, `RasterSources.PointThatGdalSplitsDifferentlyIsRefused` and `FurtherColumnsThatShiftNothingAreIgnored`.
