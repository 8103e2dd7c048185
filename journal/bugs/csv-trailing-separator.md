# A CSV file with a separator at the end of its lines was refused

Finding: `csv_trailing_separator_refused`. Found by the tester of the terrain fixes, a model.

- **Symptom.** `tidemark-flood` refused `x,y,id,z` if only the header or only the data ended in a separator. With tabs, it also refused
  an empty field or a space after `z`.
- **Cause.** The fix of [shifted columns](csv-space-shifts-columns.md) required exactly the header's number of fields.
- **Fix.** Empty fields at the end are optional. The number does not matter where tabs alone delimit the elevation.
  A line that omits its last field with the comma stays refused, since it could have omitted an earlier one.
- **Tests.** The finding, and `RasterSources.FurtherColumnsThatShiftNothingAreIgnored`.
