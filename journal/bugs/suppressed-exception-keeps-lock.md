# A Python Lock was kept after an exception that its block had handled

Finding: `suppressed_exception_under_exit_stack`, by the tester of the leads (a model).

- **Symptom.** The next call raised "an exception left a critical section incomplete".
- **Cause.** `Lock.__exit__` called `release`, which consults `sys.exc_info()`. Under `ExitStack` that still has a suppressed exception.
- **Fix.** `__exit__` relies on its arguments alone. That has no cost.
- **Test.** The finding's script.
