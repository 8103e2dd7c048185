# Signed 8-bit elevations were read as unsigned

Finding: `signed_byte_raster`, by the tester from outside (a model).

- **Symptom.** The deepest sea became high ground.
- **Cause.** GDAL before 3.7 reports such a band as `Byte`, with `PIXELTYPE=SIGNEDBYTE` in its metadata.
- **Fix.** `BandReader` applies that item, also to the sources of a VRT. It has no cost.
- **Tests.** The finding's script, and `RasterSources.SignedBytesStayNegative`.
