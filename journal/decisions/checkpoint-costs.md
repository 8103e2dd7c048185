# The cost of a commit checkpoint

## Problem

A rank with the threads of BLAS or Numba, or with a writer thread, takes a commit checkpoint in each step. Its increments had only the changed pages,
but six other costs followed the size of the image. `perf` and the new row of `--summary` showed them.

## Roofline

One core hashes 256 MiB in 27 to 46 ms here. Without help from the kernel that is the limit, and Linux 4.18 has only soft-dirty bits, which the test
kernel lacks, so they could not be tested. With help, the limit is a walk of the page table: 0.13 ms with `PAGEMAP_SCAN`. Changed pages cost at least
3.4 s per 256 MiB at 80 MB/s.

## Changes

| Cost | Change | Gain alone, from single runs at different loads |
|---|---|---|
| Each page was copied and then hashed, also those of libraries: 300 MB with Numba | A page has a *version*: the file's status, or the kernel's write protection. An equal version needs no hash. Other pages are hashed in place, with AVX2 | Numba 174 to 64 ms; 256 MiB of constants 111 to 62 ms |
| `[vvar]` has `dd` without `pf` on new kernels, so each checkpoint read `smaps` | The flag `mm` also marks the kernel's mappings | Over a third of the worker's processor time with 256 MiB |
| The node searched the base for every eighth offset of a rewritten image | It samples long runs of new bytes, and extends a match backwards | 128 MiB of changes: 2,605 to 852 ms |
| A transfer had an empty part and an acknowledgement for each 256 KiB of the base | It begins after the shared prefix | Numba 51 to 25 ms; 256 MiB 46 to 20 ms |
| A thread's output ended the protection, and with it the hashes and the backups' copy | Both are kept, as `RestartState::transfer_base` | 40 MB to 143 KiB per step in `writer_thread_forces_full_checkpoints` |
| Increments were limited to 512 MiB, so a large image was rewritten often | They may reach half of the image | Not measured |

Together: the mean step in ms, as median and range of three alternating runs. Two local nodes with one rank each shared 32 cores with a load of 55 to 130,
so only large ratios mean anything. The new build used `--openmp native`.

| Program | Constant memory | Before | After |
|---|---|---|---|
| Parallel Numba | 1 MiB | 186 (147 to 194) | 43 (37 to 71) |
| | 256 MiB | 284 (269 to 296) | 71 (65 to 77) |
| NumPy with OpenBLAS | 1 MiB | 107 (93 to 146) | 71 (42 to 101) |
| | 256 MiB | 243 (194 to 283) | 71 (62 to 120) |
| Fortran with OpenMP | 1 MiB | 18 (14 to 22) | 10 (7 to 14) |
| | 256 MiB | 148 (93 to 186) | 42 (38 to 70) |
| C, one thread per step | 1 MiB | 20 (13 to 34) | 14 (8 to 20) |
| | 256 MiB | 202 (172 to 251) | 78 (59 to 99) |
| | 256 MiB in the heap of `brk` | 192 (149 to 202) | 28 (23 to 33) |
| | 1 MiB, and 64 MiB that change | 1,519 (1,140 to 1,787) | 477 (308 to 522) |
| C, a thread writes a file | 1 MiB | 60 (40 to 97) | 18 (12 to 27) |
| | 256 MiB | 1,803 (1,791 to 2,612) | 99 (72 to 168) |

## Why no write is missed

A page is skipped only if it was already protected before the previous image hashed it, and still is. So a write during a checkpoint shows in the next one.
The kernel's own writes fault too. Only pages that were equal in three images become protected, in every eighth image, so changing pages take no faults.
Before Linux 6.13 `mremap` is said to keep the bits of a mapping that it unregisters; they count only in a registered mapping, and a registration clears them.

## What failed or was rejected

- **A file's status as the version of every private mapping** was unsound. A store through another process's shared mapping changes the timestamps only if the
  page was clean, and a file server whose clock lags makes a recent change look old. Keeping it for the installation's libraries had the same flaw
  ([the bug](../bugs/store-into-installed-library.md)), so all mapped files are hashed, and a part of the first gain above is lost.
  A read lease could prove that a file has no writer, but needs the file's owner, and a concurrent `open` would signal the program.
- **Write protection for all private memory** (6275eb6e) changed undisturbed programs. I had guessed that none depends on the merging of mappings. The tester's fuzzer
  replaced a part of a mapping and resized the whole with `mremap`, which failed with `EFAULT`. Unregistering then does not help, because the parts have
  different `anon_vma` objects. Recognizing `malloc`'s blocks by their headers would be a guess. So only static data and the heap of `brk` are covered.
- `mprotect` per page takes 1,485 ms for 256 MiB, and makes system calls fail. A forked copy shows writes in `pagemap`, but doubles changed pages and is a child process.

## Not done

- Large blocks of `malloc` are hashed by one thread. Wrapping the program's `mmap`, or hashing in parallel, would reduce that.
- The first checkpoint and each regular one still store and send the libraries. As increments they would need a format that skips the shared pages between
  images, and would enlarge snapshots and the copy after a failure. They happen every 45 s by default.
- `pagemap` is read for each page; `PAGEMAP_SCAN` would return ranges. The delta encoder's hash table still takes 12% of the processor time if everything changes.

## Numba's semaphore

Numba creates a `multiprocessing.RLock` at its first parallel call, which left the rank unprotected through the compilation and until its next commit.
Starting Numba's pool in the Python package would cover one library only. Delaying the semaphore's name could block a process that waits for it.
Instead `private_semaphores.cpp` logs `sem_open` with `O_EXCL` as an output that `sem_unlink` finishes. With the `omp` and `workqueue` layers, a job survived
the kill of a node directly after the compilation. The `tbb` layer was not tested.
