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
- Leaking the library's old state at a restore seemed free. Ten restarts of one rank grew its image from 9.2 to
  9.6 MB and its mappings from 73 to 84. Its destructors seemed unusable, because its descriptors' numbers have new
  owners and its condition variables have waiters that no longer exist. Freeing only the large buffers still
  [leaked](../bugs/restore-grows-image.md), so the destructors now run, and skip those resources.
- A restarted Python program ran again up to its first call, which loads the library, and so repeated its
  appends. The import now loads the library in a restarted process. A detached replay starts the doctor's worker
  instead of the job's command.

## Campaigns

`tests/restart/jobs/campaign.py`, on one machine with a load average of 60 to 90 on 32 cores. Each job has three
nodes, three ranks and five faults. Its standard output and files are compared with those of an undisturbed run.
The seven programs, in equal shares, are C, C with OpenMP, C++ with an open NetCDF-4 file, Fortran with OpenMP,
Python with NumPy, C under a shell wrapper with an unlimited stack, and C with Linux 4.18's system calls.

| Seeds | Configuration | Identical jobs | Faults |
|---|---|---|---|
| 400 to 441 | `--max-replay-time 0.5` | 42 of 42 | 210 |
| 200 to 206 | The same, as an ordinary user | 7 of 7 | 35 |
| 300 to 306 | The default interval, so replays begin at the first checkpoint | 7 of 7 | 35 |
| 600 to 613 | `--max-replay-time 0.05`, as an ordinary user | 14 of 14 | 70 |
| 500 to 513 | `--replication replay --max-replay-time 2` | 14 of 14 | 70 |

The first row's faults were 42 worker kills, 39 node kills, 28 pauses beyond the eviction, and 27 kills while an
image was being written, 43 of a restored process before the job's next step, and 26 just after a write to a
file. Five more kills missed their intended moment.

An earlier campaign had two failures in 28 jobs. A rank was lost because it was moved before its new backup had a
checkpoint; moves now wait for one. The other was the test's: it sent both standard streams to one file, where an
eviction message split a line.

One machine has one kernel, one processor and one page cache. The tests imitate another processor by trapping
`CPUID`, and another uptime with a time namespace. No test restores under a really different kernel.
