# A further word in an XYZ comment disabled the check of its names

Finding: `xyz_comment_with_unit_ignored`. Found by the tester of the operator's tools, a model.

- **Symptom.** With `/ x y depth (m)`, `tidemark-flood` exchanged land and sea, with status 0.
- **Cause.** A comment counted only if it had as many words as a line has fields, and was the last one with coordinate names.
- **Fix.** A unit is joined to its name. If still no comment matches the fields, all that name both coordinates are searched for
  a direction, a final unit, and adjacent coordinate names in the wrong order or another unit.
- **Tests.** The finding, and `PointList.ChecksCommentWithFurtherWords`.
