# `tidemark-flood` refuses packed integers with an inexact `missing_value` (open)

Finding: `packed_integers_with_inexact_missing_value`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** A cell of -999999999 was refused as an elevation, because the attribute had been rounded to -1e9.
- **Cause.** Packed integers are compared exactly with that attribute.
- **Fix.** None was built. A tolerance [took valid cells for missing ones](integers-near-fill-value-are-missing.md).
- **Test.** The finding's script shows the bug, and its control passes.
