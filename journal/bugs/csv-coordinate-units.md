# `tidemark-flood` ignored a unit in a CSV coordinate column's name

Found by a developer (a model), from reading.

- **Symptom.** The columns `x.ft,y.ft,z` were read as metres, with only the warning about the default unit.
- **Cause.** Only the elevation column's name was searched for a unit.
- **Fix.** A unit in either coordinate name must equal that of the coordinate system, or metres without one. Otherwise `--units` is required, also for a VRT's source.
- **Tests.** `PointList.RequiresOptionForUnitInCoordinateName` and `AcceptsCoordinateNamesInTheAssumedUnit`.
