# An XYZ list that is truncated inside a row is accepted

Finding: `xyz_truncated_inside_row`, by the tester of the clients (a model).

- **Trigger.** An XYZ list ends inside a row, as after an interrupted copy.
- **Symptom.** Expected: a refusal. Actual: a smaller terrain, whose last row is partly a wall against the surge, with status 0.
- **Cause.** The format states no size, and GDAL takes the rest of the row for omitted points.
- **Fix.** A list is refused if it lacks only the end of its last row. No fix is possible for one that ends after a whole row, or also omits other points: it is a valid list.
- **Test.** The finding's script.
