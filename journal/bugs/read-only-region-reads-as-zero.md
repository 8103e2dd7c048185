# A region that the program made read-only read as zeros

The tester of the core, a model, found it.

**Symptom.** Each rank called `mprotect(terrain, size, PROT_READ)` to catch stray writes. The other ranks then read zeros, and the job printed a third of the sum with status 0.

**Cause.** The call made invalid pages readable, so no fault fetched them. `PROT_WRITE` would likewise have hidden writes, and `munmap`, `mremap`, `mmap` and `madvise` could change the view unseen.

**Fix.** These functions are redirected like `read` and `write`, in every restart mode, and none of them changes a shared mapping any more. `PROT_READ` fails with `EACCES`.
Accepting it without effect was rejected, because a program that relies on the signal would differ without an error. A raw `syscall()` still reaches the kernel.

The first version had one wrapper for `mmap` and `mmap64`. A new tester, a model, showed that a preloaded `mmap` that calls `mmap64` then recursed, and that `MADV_DOFORK` failed although libibverbs pairs it with `MADV_DONTFORK`.

**Tests.** `mmap_interposer_overflows_stack`, `read_only_region_reads_as_zero`, and `SystemCalls.ProgramCannotChangeSharedMappings`.
