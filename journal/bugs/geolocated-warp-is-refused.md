# A VRT that resamples an uneven netCDF grid was refused

Finding: `geolocated_warp_is_refused`, by the tester of the clients' fixes (a model).

- **Symptom.** The result of `gdalwarp -geoloc -of VRT` was refused with the advice to resample it.
- **Cause.** [The check of a VRT's sources](mosaic-of-uneven-netcdf-is-read.md) also applied to a warp that locates each cell by its coordinates.
- **Fix.** The spacing of such a source is not checked.
- **Test.** The finding's script.
