# A truncated ENVI raster was read with zeros for its missing part

Finding: `envi_truncated`, by an acceptance case that a model wrote.

- **Symptom.** A larger flood, with status 0.
- **Cause.** GDAL treats short ENVI files, and the raw files of a VRT, as sparse.
- **Fix.** The length of every raw format's file is compared with its layout.
- **Other formats.** Files of over 40 formats that GDAL 3.6 writes were cut to 60% and 97%, and read alone and in a nested VRT. Each was
  refused or gave the whole file's result, except an XYZ file that ended exactly after a row, which is a valid smaller grid.
- **Tests.** The finding's script, and `RasterSources.TruncatedRawFileIsRefused`.
