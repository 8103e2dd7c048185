# A packed netCDF grid with a valid range in metres lost most of its cells

Finding: `netcdf_valid_range_in_metres`, by the tester from outside (a model).

- **Symptom.** Every cell beyond 2 m from sea level became a wall.
- **Cause.** The limits were compared with the stored values, whatever their type. GDAL 3.6 does the same.
- **Fix.** `ValidRange` reads their type. Floating-point limits of an integer variable apply to the unpacked values, and the
  limits of an `_Unsigned` variable are unsigned. Other formats lack the type, and are refused at a cell for which it matters.
- **What remains.** `gdal_translate` 3.6 itself discards those cells when it converts such a file.
- **Tests.** The finding's script, `RasterSources.TypeOfTheValidRangeDecidesWhetherItIsPacked` and
  `RasterSources.LimitOfAnUnsignedVariableIsUnsigned`.
