# A unit in the name of the values was read as metres

**Found by** the testers of inputs and of the clients, both models: `ElevationFeet`, `Elevation NAVD88 (ft)` and `elevation_ftUS`. Columns named `Tiefe`, `profondeur` or `sounding` were read as heights.

**Cause.** One pattern, with its own short list of units, needed a letter and a separator before the unit, and nothing after it.

**Fix.** The first attempt extended that pattern, and the second tester found three more gaps. Now the name is split into words, also at a change of case, and each goes to
`parse_length_unit`. Only a unit after a number of up to three digits, as in "DEM 50 cm", is exempt. Those words for depth ask for `--positive`.

**Tests.** `csv_feet_column_is_read_as_metres`, `unit_after_datum_is_read_as_metres`, `unit_after_year_is_read_as_metres`, `PointList.RequiresOptionForUnitThatIsJoinedToTheName`.

**Cost.** A name that only mentions another unit, such as "converted from feet", now needs `--elevation-units`.
