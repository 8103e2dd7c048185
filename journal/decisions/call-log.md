# The call log

**Problem.** A restored process repeats what its predecessor did after the checkpoint. In a prototype without
call records, a file of 500 appended lines ended with 764, and the job with status 0. Replication by replay
needs more: a page that was never sent must come out bit for bit, on a machine that may lack the files.

## Seeing the calls

| Option | Result |
|---|---|
| Redirect the C library's functions | stdio, the Fortran runtime and the name service call the kernel directly |
| `ptrace` | A second process per rank, and no debugger |
| Syscall user dispatch | Needs Linux 5.11; the clusters have 4.18 |
| **seccomp with `SECCOMP_RET_TRAP`** | Traps only the listed calls, on all threads |

The filter survives `execve`, where a trap is fatal. So it matches only this process's addresses of the C
library, and is refused without address randomization. The library's own calls pass by their descriptor
(from 900) or address, or bypass the C library. `clone` cannot run inside a signal handler, so the handler
returns to a stub that makes the call and jumps back.

Nanoseconds per call, the best of 15 batches of 2,000, on a loaded Firecracker guest. The write includes the
test harness's append to its log, in the backup's stead.

| | No filter | Ordinary | Strict |
|---|---|---|---|
| `clock_gettime` | 29 | 49 | 520 |
| `read` of 64 bytes | 267 | 3,263 | 4,369 |
| `write` of 64 bytes | 883 | 8,757 | 11,729 |
| `futex`, which is not trapped | 258 | 293 | 384 |
| A call on a descriptor of the library | 163 | 208 | 306 |

## Output happens once

An output's *intent* reaches the backup before the call executes. It holds a precondition (the offset, or
whether the path existed), so a successor can execute the last intent idempotently.

stdio writes 4 KiB at a time, so a file of 100 MB would cost 25,000 round trips. Writes that extend one file,
with no input between them, therefore need only their first intent: a successor computes the same bytes from
the same state. It compares them with what the file has, so a nondeterministic program still gets an error. Each write
waits for the backup to have [its result](../bugs/last-write-of-open-file.md), so a run halves the round trips.

The failed host's cache may have lost earlier writes. Repeating them reverts later changes of the same bytes, and the file's
contents do not tell the two cases apart ([the bug](../bugs/file-repair-by-contents.md)). So each write is synced before the
backup gets its result, and a replay repeats only the last intent. On a host-local file system nothing is synced, because
no other host could use the result.

An append by another process may precede or follow the last intent, so a successor searches for its bytes
from the recorded size on. Writing at the recorded offset, as the prototype did, overwrites foreign lines.

The loader follows each open file description through `dup` and `close` before the replay starts. A file that
the log closes is never opened for writing, because after write-then-rename its path names a later file.

## Strict mode

- **Threads.** A pool thread that is blocked must not count, but a checkpoint's signal makes each thread run.
  A thread counts as idle if it was in a futex wait without a timeout before the suspension, and is in the
  same wait afterwards. Each commit then compares its CPU clock: one system call per idle thread.
- **RDTSC.** `PR_SET_TSC` traps it, but the vDSO uses it too. The first version switched the trap off inside
  the library. The kernel writes CR4 for that, which left the virtual machine: an empty commit took 16.8 µs
  instead of 2.0, and each page fault would have paid the same. Now the vDSO's clock functions jump into the
  call log, the trap stays on, and the commit takes 2.5 µs. That also records readings that no redirection
  sees, such as those through a copied function pointer.
- **Signals.** Handlers are wrapped, only to note that one ran. Replaying them would need an instruction
  counter, which virtual machines often lack.
- **The lease.** Its timer's signal first counted as a handler, so ranks fell back to diffs whenever a node was
  silent for a second. The program can notice it only as `EINTR`. Sleeps now continue, and the handler reports an
  event only if the interrupted context shows `EINTR` elsewhere. An idle thread still counts as having run: neither its
  CPU clock nor its count of context switches tells the signal from a task that ended in the same wait.
- **False events.** The first version reported a restore, and a checkpoint's suspension of idle threads, as
  unreproducible. Nothing was lost, so every test passed, but a NumPy rank would have stayed on diffs after its
  second checkpoint. The counters of a stress run showed it, and a test now requires that no rank falls back.

## What real programs showed

| Program | Problem | Fix |
|---|---|---|
| Python's `import socket` | Creates and closes an epoll descriptor, which left the rank unprotected | Such descriptors are logged; only their use is unreplayable |
| `shutil.copy` | `sendfile` hides the bytes from the log | It becomes a logged read and write |
| `std::random_device` | Executes `RDSEED` | Redirected to `getrandom` |
| `pthread_cancel` after a restore | Hung: glibc ignores the signal unless its sender equals `getpid()` | `getpid()` is the real one inside that handler |
| A handler on a small alternate stack | A trapped call's second signal frame overflowed it | The kernel gets a substitute of 256 KiB |
| Go | Makes its own system calls, so its output would repeat | Never protected |

## Tests

`tests/restart_calls` kills its scenarios before and after appends to the log, kills the first successor too,
and compares all files with an undisturbed run's. In `tests/restart/jobs`, `call_test.py` does so with real
jobs, and `strict_test.py` stores nondeterministic values in unsent pages.
