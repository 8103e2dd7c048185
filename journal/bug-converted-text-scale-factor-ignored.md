# A textual scale_factor is ignored after a conversion to GeoTIFF

Finding: `converted_text_scale_factor_ignored`, by the tester of the clients (a model).

- **Trigger.** `gdal_translate` or `gdalwarp` converts a packed netCDF variable whose `scale_factor` is text, and which is itself refused.
- **Symptom.** Expected: a refusal, or 1.60 km². Actual: elevations are 100 times too large, and 0.4 km² are flooded, with status 0.
- **Cause.** GDAL copies the attribute without applying it, and `check_packing_attributes` covers only netCDF and Zarr.
- **Fix.** None.
- **Test.** The finding's script.
