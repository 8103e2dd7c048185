# A Fortran procedure with a `target, contiguous` argument synchronizes on a copy

Finding: `fortran_target_argument_is_copied`, by the tester of the clients (a model).

- **Trigger.** gfortran 12 passes the section `h(1:n, :)` of a `contiguous` pointer to a `target, contiguous` argument of a procedure with a barrier.
- **Symptom.** Expected: the other rank's write is visible after the barrier. Actual: the old value is read, with status 0.
- **Cause.** The compiler passes a private copy, although the section is contiguous, and the library cannot see that. The standard permits it. gfortran 16 makes no copy.
- **Fix.** None.
- **Test.** The finding's script.
