# Atomic operations of ordinary builds took no turn

The tester of OpenMP regions and automatic restart, a model, found these. Sums differed between runs, and a crash after a printed sum ended the job.

| Build | Cause | Fix |
|---|---|---|
| Position-dependent, or with 4 GB of static arrays | No address that the jump of a site of four bytes could reach was free, and that ended the whole installation | Such a site gets `HLT`, whose signal handler continues in a stub at any address |
| Clang, `long double` | `CMPXCHG16B` was no site, and libatomic had no wrapper | The decoder knows it, and `__atomic_compare_exchange` takes a turn |
| `-fno-asynchronous-unwind-tables` | Only functions with a frame description were decoded | The gaps between them are decoded too, up to `DT_FINI`. The rest of the executable segment may be data |

Moving the preceding instructions into the stub would have saved the signal, but a branch into them would bypass the turn. The first decoding of gaps failed on the zero that pads `.text`.

**Tests.** `no_stub_address_leaves_sums_unordered` and `unpatched_atomics_leave_sums_unordered`.
