# A missing Zarr chunk became ground at 0 m

Finding: `zarr_missing_chunk_as_zero`. Found by the tester of the operator's tools, a model.

- **Symptom.** `tidemark-flood` flooded the cells of a chunk that a copy had omitted, with status 0.
- **Cause.** GDAL returns zeros for a missing chunk if `fill_value` is null. The format leaves these values undefined.
- **Fix.** `BandReader` requires the file of each chunk that it reads from such an array, also as a VRT's source.
- **Cost.** GDAL omits a chunk of zeros when it writes. Such a store cannot be told from a damaged one, and must be converted.
  A VRT's source is read in blocks of 1,024 columns, so a missing chunk beside the window can also be refused there.
- **Tests.** The finding, and `RasterSources.MissingZarrChunkIsRefused*`.
