# The survey of a freed region would place its successor

Finding: `freed_region_survey_moves_successor`. Found by the author of the reuse of addresses, a model. No release had this bug.

- **Symptom.** Without the fix, a region at a reused address reads as zero after it has been written, with status 0.
- **Cause.** A survey of first touches names its regions by their first blocks, and waits until ranks access them. One with a freed region that
  nobody had accessed stayed open. When it ended, it changed the homes of the later region at that address, whose pages stayed at the old homes.
- **Fix.** Before a barrier reclaims addresses, the root ends each survey that names a freed region. It is part of 17708e1e; see
  [the decision](../decisions/regions.md#reusing-addresses).
- **Test.** The script, which 55ad386c added.
