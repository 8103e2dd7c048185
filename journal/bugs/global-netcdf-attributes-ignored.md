# `tidemark-flood` used its defaults against a netCDF file's global attributes

Found by the tester of the clients, a model.

- **Symptom.** Depths were read as elevations, and feet as metres, if only the global `positive`, `long_name` or `geospatial_vertical_units` said otherwise.
- **Cause.** `ElevationDecoder` did not read them.
- **Fix.** They need not describe the variable, so they declare nothing, but refuse a default that they contradict.
- **Tests.** `flood_application.NetcdfFile.Default*`.
