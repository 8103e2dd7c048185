# A library's own `link` was taken for the C library's

Finding: `library_defines_link`, by a tester of fixes (a model). It is a regression of bug-move-leaves-local-paths.md.

- **Symptom.** A program whose shared library defines `link` or `unlink` with other parameters ended with `SIGSEGV`, without a fault.
- **Cause.** The first definition of each path function is redirected to a wrapper, which reads an argument as a path and returns an `int`.
- **Fix.** These two names, which standard C does not reserve, are redirected only if the C library has the first definition.
- **Cost.** If a preloaded library, such as a profiler or the output guard, defines one, its calls before `tdm_init_worker` do not keep the rank on its host.
- **Test.** The finding's script.
