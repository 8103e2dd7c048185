# An unevenly spaced netCDF grid is accepted as the source of a VRT

Finding: `mosaic_of_uneven_netcdf_is_read`, by the tester of the clients (a model).

- **Trigger.** `gdalbuildvrt` wraps a netCDF grid whose rows are closer together near the coast, and which is itself refused.
- **Symptom.** Expected: a refusal. Actual: the rows are spread evenly, which moves the coast, with status 0.
- **Cause.** GDAL checks the spacing at three indices only, and `check_source_axes` does not check it.
- **Fix.** The coordinate variables of each source are checked like those of a file on its own.
- **Test.** The finding's script.
