# Prose in an XYZ comment was refused as reversed columns

Finding: `xyz_place_name_taken_for_columns`. Found by the tester of the terrain fixes, a model.

- **Symptom.** `tidemark-flood` refused a valid file with `/ North East coast, survey of 2019` or `/ Projected from lat/lon to UTM`.
- **Cause.** The fix of [comments with units](xyz-comment-with-unit.md) refused any name of y directly before one of x.
- **Fix.** That pair counts only alone, before a name of the values, or in a comment with a word such as "columns".
- **Tests.** The finding, and `PointList.RefusesReversedCoordinateNamesOnlyInColumnList`.
