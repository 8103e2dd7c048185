# `_Unsigned` is ignored for a 32-bit netCDF variable

Finding: `unsigned_32_bit_netcdf_is_misread`, by the tester of the clients (a model).

- **Trigger.** A packed `int` variable of a classic netCDF file has `_Unsigned = "true"`, and values from 2^31.
- **Symptom.** Expected: a refusal, or the right terrain. Actual: those cells are 2^32 stored units too low, with status 0.
- **Cause.** GDAL 3.6 applies the attribute only to 8 and 16 bits, and `BandReader` checks that only in Zarr.
- **Fix.** The refusal of negative values covers integers from 32 bits in every format.
- **Test.** The finding's script.
