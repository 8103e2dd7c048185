# Raising `FE_INVALID` ends a job with a tiled array

Finding: `raised_invalid_flag_ends_job`, by the tester of the memory, OpenMP and compiler fixes (a model). It is open.

- **Symptom.** A correct program calls `feraiseexcept(FE_INVALID)`, as `numpy.log` of a negative `float32` does. The job
  ends with 1, and the message names `TDM_ALLOW_INVALID_OPERATIONS`.
- **Cause.** `feupdateenv` and `ilogb` pass on the use of an undeclared cell in the same way, and no operand is left to
  examine. Accepting such a flag gave wrong results with status 0.
