# An incomplete GeoTIFF made the next `tidemark-flood` fail

Finding: `flood_fails_on_incomplete_geotiff`, by a tester of the clients (a model).

- **Symptom.** After a crash during the write of the map, the restarted rank or a new run ended with "cannot write", and without the PNG.
- **Cause.** GDAL's `Create` opens the existing file to delete it. The error of that open counted as an error of the writes.
- **Fix.** The error state is reset after `Create` has succeeded.
- **Cost.** None.
- **Test.** The finding's script.
