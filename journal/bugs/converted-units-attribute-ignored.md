# The attribute `units` of a converted raster is ignored

Finding: `converted_units_attribute_ignored`, by the tester of the clients (a model).

- **Trigger.** `gdal_translate` converts a netCDF variable in centimetres to ENVI or EHdr, or to GeoTIFF with `-unscale`.
- **Symptom.** Expected: a refusal, or the right terrain. Actual: a warning that no unit is declared, elevations that are 100 times too large, and status 0.
- **Cause.** GDAL keeps the unit there only as a metadata item, which `ElevationDecoder` does not read.
- **Fix.** Another length than metres there needs `--elevation-units`. It is not applied, because `gdal_translate -scale` keeps it too.
- **Test.** The finding's script.
