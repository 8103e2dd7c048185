# System calls and foreign SIGSEGV handlers

## Problem

`read` and `write` on a protected page fail with `EFAULT`, and a `SIGSEGV` handler installed after
initialization ended the job at the next page fault. Touching the pages before the call is no fix:
streaming, eviction and the mapping budget revoke access at any time, and a buffer may exceed the
memory limit. So the data must go through a local buffer, and the calls must be intercepted.

## How to intercept

Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Export `read` and the rest from libtidemark | No effect after `dlopen` (Python), or when libtidemark is an indirect dependency and follows libc in the search order |
| The node sets `LD_PRELOAD` | Reaches wrapper scripts, children and containers with another libc; AddressSanitizer insists on being first |
| seccomp with `SIGSYS` | The filter survives `exec`, and the handler does not |
| Rewrite relocations, and wrap `dlopen` for later objects | A wrapped `dlopen` searches the wrapper's `RUNPATH` instead of the caller's |
| **Rewrite relocations and the defining symbol's `st_value`** | Chosen |

The changed symbol covers lazy binding, later `dlopen` and `dlsym`; the relocations cover what is
already bound. libtidemark is linked with `-z now` and skipped, so wrappers call the originals by name
and the worker's own I/O is never wrapped. Nothing changes before `tdm_init_worker`. The price is a
dependence on ELF64 with GNU hash tables, and on `mprotect` of libc's private pages; if that is refused,
initialization fails with an error.

Two traps shaped the code. In a position-dependent executable, such as Debian's Python, the address of
`read` can be the executable's PLT entry, which is redirected: a wrapper that called through that
address would recurse. And Python's `subprocess` resets all handlers in a child of `vfork`, which
shares the parent's variables, so the `sigaction` wrapper compares process IDs.

## Cost

One worker, best of 15 repetitions, three runs, on a busy machine (load average 46).

| Call | Before initialization | Local memory | Resident shared memory |
|---|---|---|---|
| `fwrite` of 8 bytes, ns | 20.3, 18.7, 19.1 | 21.5, 19.8, 21.9 | 45.8, 38.3, 45.5 |
| `read` of 8 bytes, ns | 267, 622, 456 | 366, 300, 308 | 392, 342, 392 |
| `pwrite` of 64 MiB to a memory file, GB/s | | 4.0, 5.0, 1.6 | 5.1, 5.6, 1.7 |
| `pread` of the same, GB/s | | 4.0, 3.7, 1.4 | 4.4, 4.2, 1.3 |

The range check costs 1 to 3 ns. For system calls the noise exceeds the differences.

## The fault handler's stack

The handler must have `SA_ONSTACK` whenever the application's has, or a stack overflow is not reported.
Serving a fault needs about 24 KiB, more than many alternate stacks have. The interrupted stack is no
alternative, because it may be the alternate one. The handler therefore switches to a pooled buffer
with `makecontext`, at four additional `sigprocmask` calls per fault. It also disables cancellation,
because its waits for the node are cancellation points that the application did not ask for.
