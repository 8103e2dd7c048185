# XYZ comments that describe one column each were ignored

Finding: `xyz_column_descriptions_ignored`. Shown by the tester of the terrain fixes, a model.

- **Symptom.** With `/ column 3: depth` or `/ z = depth`, `tidemark-flood` exchanged land and sea, with status 0. It also ignored a unit
  or another order of the columns there.
- **Cause.** Only a comment that named both coordinates counted.
- **Fix.** `read_column_descriptions` collects the text after `column N`, `col N`, `field N` and `z:`, which is checked like a column's name.
  A unit counts at the end of each comment, not only the last. Comments in other forms are still ignored.
- **Tests.** The finding, and `PointList.ChecksCommentsThatDescribeSingleColumns`.
