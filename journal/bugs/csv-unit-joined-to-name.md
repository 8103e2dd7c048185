# A column named ElevationFeet was read as metres

**Found by** the tester of inputs, a model.

**Cause.** The pattern needed a separator before the unit. Columns named `Tiefe`, `profondeur` or `sounding` were likewise read as heights.

**Fix.** A unit also counts after a change of case, directly after a name of the elevation, and before a datum, as in `ElevFtNAVD88`. Those words for depth ask for `--positive`.

**Tests.** `csv_feet_column_is_read_as_metres`, `PointList.RequiresOptionForUnitThatIsJoinedToTheName`. **Cost.** None.
