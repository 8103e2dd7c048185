# Process images

**Problem.** Automatic restart continues a rank on another machine with its variables, heap and threads, as
an ordinary user on Linux 4.18. CRIU needs privileges and the old process identifier. DMTCP is a second
launcher with its own coordinator and sockets.

## Design

| Question | Choice | Alternative, and why not |
|---|---|---|
| Library text | By value, 5 MB for a C++ program | By path: a rebuilt executable or another host's library would need a comparison, and then loses the rank |
| Concurrency | Copy while the threads are suspended | `fork` and a background writer: the copies on write can double the memory, and the view of shared memory is not inherited |
| Registers | Each thread waits in a signal handler, whose frame has them. Its replacement jumps into that handler and returns normally | A direct `rt_sigreturn` skips the destructors of the signal dispatcher |
| The restorer | 20 instructions that execute a list of system calls. Ordinary C++ decodes and verifies the image first, so a corrupt one is an exception in an intact process | A C function in its own section needs compiler options against stack protectors, `memcpy` calls and constant pools, and can only exit on bad input |
| The vDSO | The old one is data, and its functions become system calls (210 ns per clock reading instead of 27, after a restore only) | Moving the new kernel's works only if both have the same layout |
| Thread identifiers | The C library keeps the old ones, and the call filter translates them | Updating them breaks every locked recursive mutex |
| The library's allocations | A private heap and a private copy of libstdc++ | With `malloc`, a replay gets other addresses, because it has no twins or diffs |

The library's ranges start at `0x4b0000000000`. A prototype used `0x100000000000` to `0x300000000000`, but
with `ulimit -s unlimited`, which Fortran users set, Linux places the libraries at about `0x150000000000`.

A thread refuses its suspension inside the library's heap, whose lock the saving thread needs, and inside the
vDSO, whose data a restore loses. It gets the signal again 20 us later.

## Cost

One process on a loaded machine, three runs each. Untouched and zero pages are omitted.

| Heap | Save to `/dev/null` | Save to a file | Verify and restore |
|---|---|---|---|
| None (5 MB image) | | 4.2 to 4.5 ms | 5.2 to 6.7 ms |
| 1 GiB | 128 to 168 ms | 411 to 445 ms | 736 to 804 ms |

The first column is the copy and its checksum, 7 GB/s. Two thirds of the pause is the kernel's allocation of
page cache.

## Wrong guesses

- Weak references to `__rseq_offset` seemed enough. The linker resolved them to zero, the old area stayed
  registered, and the kernel ended every restore with `SIGSEGV`. They are now found with `dlsym`.
- Only `tgkill` seemed to need translated identifiers. `pthread_getattr_np` passes one to
  `sched_getaffinity`.
