# An exception out of a critical section in a C++ library with hidden symbols is committed

Finding: `exception_in_hidden_library_commits`, by the tester of the clients (a model).

- **Trigger.** An exception leaves a guard in a shared library that was built with `-fvisibility=hidden`, and the program catches it and calls `wait_barrier()`.
- **Symptom.** Expected: the barrier throws. Actual: all ranks read half of the section, with status 0.
- **Cause.** Such a library has its own copies of the inline variables `has_incomplete_writes` and `is_phase_running`.
- **Fix.** Both have default visibility. A linker option that binds them locally, such as `-Bsymbolic`, still separates them (from reading).
- **Test.** The finding's script.
