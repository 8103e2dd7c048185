# Two valid point lists were refused

Found by the developers (models), in a comparison with b9f3803.

- **Symptom.** `tidemark-flood` refused the header `lon,lat,easting,northing,z` and the comment `/ North Sea (east) survey`.
- **Cause.** The first counted as ambiguous. The second has one word for each field, and counted as reversed column names.
- **Fix.** GDAL's choice stands if it is easting and northing, or longitude and latitude. A comment without a name of the elevation is
  prose if it has just one of its two directions in parentheses.
- **Kept.** `/ North East coast` cannot be told from a header. A Zarr store without `fill_value` that omits its chunks of zeros cannot
  be told from one that has lost them. Both are refused, and the changelog has the upgrade steps.
- **Tests.** `PointList.DistinguishesDirectionInParenthesesFromColumnName` and `RasterSources.FurtherColumnsThatShiftNothingAreIgnored`.
