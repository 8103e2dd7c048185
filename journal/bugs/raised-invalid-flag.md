# Raising `FE_INVALID` ends a job with a tiled array

Finding: `raised_invalid_flag_ends_job`, by the tester of the memory, OpenMP and compiler fixes (a model).

- **Symptom.** A correct program calls `feraiseexcept(FE_INVALID)`, as `numpy.log` of a negative `float32` does. The job
  ends with 1, and the message names `TDM_ALLOW_INVALID_OPERATIONS`.
- **Cause.** `feupdateenv` and `ilogb` pass on the use of an undeclared cell in the same way, and no operand is left to
  examine. Accepting such a flag gave wrong results with status 0.
- **Fix.** A call of `feraiseexcept` from outside the C library is accepted, unless the thread has ever read an unexamined `FE_INVALID` with `fetestexcept`,
  which it could be passing on. A comparison of an undeclared cell before that call traps by itself.
- **Rejected.** Keeping the trap inside `feholdexcept`: each examined operation also unmasks the x87 unit, whose operations cannot all be repeated. So
  `feupdateenv` with that flag, and `ilogb` of NaN, still end the job.
- **Tests.** The finding's script, and `masked_use_of_undeclared_cell_is_missed` for the other direction.
