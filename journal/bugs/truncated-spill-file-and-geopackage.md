# A truncated spill file or GeoPackage was flooded

**Found by** the tester of the clients and connectors, a model. The missing cells became land at 0 m.

**Cause.** GDAL's Imagine driver returns zeros after a short read, and its GeoPackage driver reports a damaged tile but returns success.

**Fix.** A read that has raised an error is a failure, whatever it returns. An `.ige` file must have the size of its blocks, and a GeoPackage that of its header.

**Not fixed.** An `.img` file that lacks only its last 600 bytes loses its coordinate system, with warnings.

**Test.** `truncated_raster_is_flooded`. **Cost.** None measured.
