# After `ldd`, a wrapper's local outputs were lost with status 0

Finding: `wrapper_output_with_ldd_is_lost`, by the tester of files (a model).

- **Cause.** `ldd` runs the 32-bit loader. The command's tracer exited at its first call, and with it the recorded changes.
- **Fix.** That tracer ignores 32-bit calls, and continues. Only the outputs of the 32-bit program itself are unknown.
