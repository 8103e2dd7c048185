# `feupdateenv` and `ilogb` end a correct job with a tiled array (open)

Finding: `updated_invalid_flag_ends_tiled_job`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** Both calls ended a job that accesses no cell.
- **Cause.** The C library raises `FE_INVALID` without an operand that could be told from an undeclared cell.
- **Fix.** None was built. [An earlier attempt](raised-invalid-flag.md) to accept such a flag gave wrong results with status 0.
- **Test.** The finding's script shows the bug, and its control passes.
