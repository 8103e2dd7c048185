# The tarball's guard library searched its build directory

The tester of the wrapper fixes, a model, found it.

**Symptom.** Built with the tarball's compiler, `output_guard.so` had an absolute `RPATH`. Every program of a repeated wrapper
would look for `libdl.so.2` there, on any machine.

**Cause.** conda-forge's compiler adds that path to each library, and the bundling removed it only from `libtidemark`.

**Fix.** It removes the path from both.

**Test.** `check_symbol_versions` of `tests/system/tarball/check_tarball.sh`.
