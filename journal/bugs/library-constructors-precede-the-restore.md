# The constructors of other libraries ran before the restore

Findings: `library_constructor_runs_again`, `openblas_linked_after_tidemark`, `python_restart_with_space_in_prefix`.
The tester of the language bindings, a model, found them.

**Symptoms.** After a crash, a library's static `std::ofstream` truncated the rank's file, with status 0. With OpenBLAS
after Tidemark on the link line, or with NumPy and a space in the installation's path, the rank was lost.

**Cause.** The restore starts in a constructor of libtidemark, and the dynamic loader ran the constructors of all later
libraries first. The remedy for threads, a new process with `LD_PRELOAD`, did not change that order, and the loader splits
that variable at spaces.

**Fix.** libtidemark is linked with `-z initfirst`. Its constructor therefore precedes that of the C library, and sets
`environ` itself. `LD_PRELOAD` names the library by a descriptor.

The loader honours the flag of only the last library that it has loaded, and before glibc 2.34 libpthread has it too. There
the other constructors still run. The new process preloads libpthread before libtidemark, so threads no longer lose the
rank. A truncated file is [detected](wrapper-changes-outputs.md), which loses it.

**Rejected.** Executing `tidemark-doctor-worker` instead of the program would change the rank's `/proc/self/exe`.

**Cost.** None in a healthy job.

**Tests.** The scripts of the three findings.
