# The end of a replay changed the program's heap

Finding: `heap_address_in_output_after_last_commit`, by the tester of recovery (a model).

- **Symptom.** An output with an address from `malloc` diverged after the last commit, and the rank was lost.
- **Cause.** The restored process joined all of the image's library threads, and then started its own. The C library caches only 40 MB of stacks,
  and uses the program's `free` and `calloc` for each other one.
- **Fix.** Each new library thread first joins one abandoned thread, and so gets its cached stack. It has no cost.
- **Open.** A host that gives the worker more cores starts more threads than the image had, which still allocates.
- **Test.** The finding's script.
