# The sources of a VRT were not read like files on their own

Findings: `gap_in_nested_mosaic` and `mosaic_of_tiles_in_feet`, by the tester from outside (a model).

- **Symptom.** Gaps of a nested or warped VRT, and cells with alpha 0, flooded as land at 0 m. Tiles in feet were read as metres.
- **Cause.** The checks saw only the outer VRT and the direction of its direct sources, and GDAL fills what has no source with 0.
- **Fix.** `mosaic.cpp` makes a floating-point copy of a VRT's XML in which gaps are NaN. Each source, at every level, is opened
  like a file on its own, and refused if its unit or direction differs from the raster's. If it has gaps, a mask, a valid range,
  signed bytes or text values, the copy reads it through a small GDAL driver (`source_driver.cpp`), and so with the same
  `BandReader` as a single file. A VRT that needs none of this is read as before.
- **Cost.** The sources of all levels are opened at the start. A VRT of tiles in feet needs `--elevation-units`. A replaced source has no overviews,
  so a VRT that resamples it can give slightly other values, and the resume of an older snapshot is then refused.
- **What remains.** A pixel function gets the values that GDAL reads; only the gaps and the refusals apply to it.
- **Failed attempt.** Reading every VRT through its copy changed the last bits of rescaled integers and of twice resampled values.
- **Tests.** The findings' scripts, and `RasterSources.*`.
