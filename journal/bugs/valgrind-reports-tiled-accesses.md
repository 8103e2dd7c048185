# Memcheck reported correct accesses to a tiled array

Finding: `valgrind_reports_tiled_accesses`, by the tester of the clients and connectors (a model).

- **Symptom.** An access to a declared cell that opened a chunk gave "Invalid read of size 8".
- **Cause.** A window was unmapped before its first access, and inaccessible from its creation on.
- **Fix.** The call creates it with `map_file_part`, like a region's view. Under valgrind its chunks open by `mprotect`, never by `mremap`.
- **A second cause.** One build then ended each such job with "has raised FE_INVALID". Valgrind leaves the floating-point registers in a signal's frame
  uninitialized, and the fault handler read its flags from the old stack. The library now sets no trap under valgrind, which raises none.
- **Test.** The script, whose program first fills its stack with set flags.
