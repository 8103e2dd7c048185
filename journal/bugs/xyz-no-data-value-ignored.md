# The no-data value of an XYZ list with missing points was ignored

Finding: `xyz_no_data_value_ignored`, by the tester of the clients' fixes (a model).

- **Symptom.** The `.aux.xml` file declares -99, and one point is NaN or omitted: 4.63 km² instead of 5.01 km² were flooded, with status 0.
- **Cause.** With omitted points, GDAL reports its own fill value instead. With NaN, it was a regression of
  [the fix of omitted points](xyz-omitted-points-as-zero.md), whose copy in memory had no no-data value.
- **Fix.** The copy has NaN for the value of the `.aux.xml` file.
- **Test.** The finding's script, which also reads the list through a VRT.
