# Two valid point lists were refused

Found by the developers (models), in a comparison with b9f3803.

- **Symptom.** `tidemark-flood` refused the header `lon,lat,easting,northing,z` and the comment `/ North Sea (east) survey`.
- **Cause.** The first counted as ambiguous. The second has one word for each field, and counted as reversed column names.
- **Fix.** GDAL's choice stands if it is easting and northing. A comment without a name of the elevation is
  prose if it has just one of its two directions in parentheses.
- **Kept.** `/ North East coast` cannot be told from a header. A Zarr store without `fill_value` that omits its chunks of zeros cannot
  be told from one that has lost them. Both are refused, and the changelog has the upgrade steps.
- **Undone.** The fix also accepted longitude and latitude as the last pair. Its tester, a model, found that `easting,northing,lon,lat,z` with a
  projected `--crs` then got cells of 1 mm without an error. That header is refused again (`RasterSources.AmbiguousColumnIsRefused`).
- **Tests.** `PointList.DistinguishesDirectionInParenthesesFromColumnName` and `RasterSources.FurtherColumnsThatShiftNothingAreIgnored`.
