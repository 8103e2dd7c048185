# An XYZ list of two separate areas was refused

Finding: `xyz_with_separate_areas_is_refused`, by the tester of the clients' fixes (a model).

- **Symptom.** A list of two islands, without points between them, was refused as unevenly spaced. It was read correctly before
  [the fix of uneven lists](xyz-uneven-spacing-gives-walls.md).
- **Cause.** That fix refused each list that has a row or column without a point.
- **Fix.** Empty rows or columns count as omitted if the line on each side of them has fewer points than the next one. Two consecutive larger spacings
  never pass, nor do alternating ones, one at the edge, or any in a list that omits no other point.
- **Limits.** The format has no spacing. Two rectangles are still refused, with the workaround in the message. A single larger spacing between two areas that both narrow
  is read as a gap, because it is the same file.
- **Tests.** The finding, and `RasterSources.EmptyColumnIsOmittedOnlyBetweenAreasThatNarrow`.
