# An XYZ list of two separate areas is refused

Finding: `xyz_with_separate_areas_is_refused`, by the tester of the clients' fixes (a model). Open.

- **Symptom.** A list of two islands, without points between them, is refused as unevenly spaced. It was read correctly before
  [the fix of uneven lists](xyz-uneven-spacing-gives-walls.md).
- **Cause.** That fix refuses each list that has a row or column without a point.
- **Why it stays.** The format has no spacing, so only a guess from the outline could distinguish the two cases. The earlier bug was a
  wrong answer with status 0, and this error names a workaround.
