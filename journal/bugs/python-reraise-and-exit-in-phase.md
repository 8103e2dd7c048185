# Python committed after a repeated `raise`, and after `sys.exit(0)` in a phase

Each was seen once by a tester (a model), and had no test.

- **Symptom.** Half of a critical section or of a phase was committed, without an error.
- **Cause.** `release()` compared the exception being handled with that at the acquire, which is the same object after `raise`.
  The `Worker`'s block knew of held locks, but not of an open phase.
- **Fix.** `release()` also compares the active handlers, which it finds in the frames' exception tables. The package tracks the open phase.
- **Rejected.** Comparing tracebacks: a bare `raise` changes none, and an exception that is caught inside the section does.
- **Cost.** A program without `end_phase()` must add that call before a `sys.exit(0)` that follows its last phase.
- **Second fix.** Python 3.9 and 3.10 have no exception table, so they still committed. There the package follows the bytecode's
  `SETUP_*` and `POP_EXCEPT` instructions. In 3,000 random functions, it found the same number of active handlers at each of 28,962 points
  in Python 3.9, 3.10, 3.11 and 3.13. CI has only 3.11; `-DTIDEMARK_TEST_PYTHON` runs the tests with another.
- **Tests.** `bindings.Python.ReleaseCommitsNothingAfterTheHandledExceptionIsRaisedAgain` and `SuccessfulExitFinalizesExceptInPhase`.
