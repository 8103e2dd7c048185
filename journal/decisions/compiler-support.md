# Keeping compilers from caching and copying shared arrays

**Problem.** A barrier changes memory that a compiler believes to be constant, or has copied. The manual only had a rule, and the rule was incomplete.
A matrix of 360 forms of Fortran argument (`tests/bindings/compilers`) gave these numbers of wrong results, all with status 0:

| Compiler | 260 whole arrays: -O0 | -O2 | -O3 | 100 sections, at each level |
|---|---|---|---|---|
| gfortran 12 | 0 | 54 | 61 | 61 |
| gfortran 16 | 0 | 54 | 62 | 61 |
| flang 22 | 0 | 72 | 72 | 54 |

In C and C++, GCC was right, and Clang was wrong from -O1 for `restrict` parameters. The library cannot see a stale load, because the second load is absent from the code.

**Mechanisms.** gfortran marks the pointer of an `intent(in)` argument as pointing to read-only memory, and no option disables that. flang and Clang emit `noalias`.
Sections are copied by `_gfortran_internal_pack`, by inline loops, or by flang's `CopyInAssign`.

**Options.** The costs are those of six stencil kernels in the cache, on a loaded machine.

| Remedy | Result | Cost |
|---|---|---|
| A gfortran plugin that clears the mark and registers each copy | 299 right, 54 errors with their line, and [7 miscompiled](../bugs/gfortran-miscompiles-sections.md) | Within 4% in three alternating runs. A call with a copy of 4 elements took 28 to 42 ns, against 27 to 32 |
| gfortran options that stop alias queries, and a wrapper of the pack function | All whole arrays right; 18 of 54 copies found. It is no proof, since other passes query aliases too | Up to 11% in three runs at -O3; an earlier series had 62% on the kernel with branches |
| flang's internal options, and wrappers of its copy functions | 306 right, 54 errors | Within 2% |
| Defining `restrict` as empty under Clang | Right | 20% on one kernel with Clang 14, none with 22 |
| A fence in the barrier, or `sync memory` | Still wrong in Fortran, and in C if the barrier is in another file | |
| Refreshing a copy at each barrier | Not built. It would fetch the whole section each time, and read cells that race | |

**Decision.** The module already belongs to one compiler, so its build selects the remedy, and pkg-config and CMake pass it on. The installed sources of the module
are a CMake project, so that users of another compiler get the same. The tarball has no plugin, which would load into only one release of GCC.

- Copies are registered for the process, and not per thread as in the prototype. That missed a barrier in an OpenMP `single` construct inside the procedure.
  The price is that a copy on an unrelated thread ends the job too.
- The plugin finds copies by the warnings of `-fcheck=array-temps`, which it turns on itself. As an option of pkg-config, the common `-fcheck=all,no-array-temps` would have disabled it.
  It also turns off `-frepack-arrays`, whose copies have no warning.
- An inline copy for `intent(out)` has no loop before the call, so its original is known, and the error comes, only when the procedure returns.
- `-Drestrict=` would slow down GCC's code too, and a definition in `tidemark.h` alone misses files that do not include it. So pkg-config has `-include`.

**Wrong guesses.** pkg-config drops the second `-mmlir` of flang's options. gfortran 12 crashes on passing an assumed-rank array to a `contiguous` one.
