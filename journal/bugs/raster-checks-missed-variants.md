# The checks of rasters missed four variants

Found by the tester of the operator's tools (a model). Each gave a wrong map with status 0, and its script is the test.

| Finding | Cause | Fix |
|---|---|---|
| `netcdf_text_scale_factor_ignored` | GDAL omits a packing attribute that is text | An attribute that differs from the applied value is refused |
| `geotiff_vertical_declarations_ignored` | `positive` was read only from the band, and the vertical unit only from a compound system | Both are read from the dataset and from any third axis |
| `truncated_pcraster_is_read` | The driver ignores short reads | The length is checked like that of a raw file |
| `zipped_truncated_netcdf_is_read` | The check opened files with `std::ifstream` | It uses GDAL's virtual files, and reads a member of an archive into memory |

A lead of the same tester: `standard_name="bathymetry"` passed without a direction, and is now refused like such a `long_name`.

One terrain was then written in each of the 41 formats that GDAL 3.6 writes and `tidemark-flood` reads, and cut to two thirds.
All were refused but XYZ, which states no size and may omit points.
