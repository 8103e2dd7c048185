# A textual scale_factor is ignored after a conversion to GeoTIFF

Finding: `converted_text_scale_factor_ignored`, by the tester of the clients (a model).

- **Trigger.** `gdal_translate` or `gdalwarp` converts a packed netCDF variable whose `scale_factor` is text, and which is itself refused.
- **Symptom.** Expected: a refusal, or 1.60 km². Actual: elevations are 100 times too large, and 0.4 km² are flooded, with status 0.
- **Cause.** GDAL copies the attribute without applying it, and `check_packing_attributes` covers only netCDF and Zarr.
- **Fix.** Partial: integers with an unapplied `scale_factor` or `add_offset` are refused in every format, also after `-unscale` to an integer type
  (`RasterSources.ConvertedIntegersWithTextualScaleFactorAreRefused`).
- **Open.** A conversion to a floating-point type, which the script now makes. `gdal_translate -unscale` leaves the same attribute on correct
  values, so a refusal would also hit that ordinary conversion.
- **Test.** The finding's script.
