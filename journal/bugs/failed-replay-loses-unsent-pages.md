# A diverging replay loses the unsent pages

Finding: `failed_rebuild_loses_unsent_pages`, from reading. It is open, and so is `timestamp_loses_unsent_pages`.

- **Symptom.** Under `--replication auto`, a rank stores a value that no log has in pages that only it uses, and its machine crashes. The job ends with "cannot be rebuilt",
  where diffs would have let a handler of `TDM_ERROR_WORKER_LOST` read those pages. Both exit with 1.
- **Cause.** Such bytes exist only on the failed machine. So a complete fix must either send every page, or know every source of nondeterminism before the commit
  returns. No check sees a data race, uninitialized memory or generated code without running the interval twice.
- **Attempt for one source.** The initial thread's `RDTSC` and `RDTSCP` faulted, and the handler logged the value. The replay was exact, but the trap
  [crashed healthy jobs](timestamp-trap-crashes.md), and was reverted.
- **Its cost.** A reading took about 5 µs: a loop of them added 0.3 s until the trap ended at its limit. 20,000 barriers without any took 1.56, 1.57 and 1.76 s before, and 1.57, 1.60 and
  1.65 s after, alternately on two local nodes. A context switch with the trap was not measurably slower on an Intel processor; AMD was not measured.

| Other option | Why not (from reading; none was built) |
|---|---|
| `RDTSC` as an event, as under `--replication replay` | A timer in each step would cost a commit checkpoint and diffs |
| The scan for `RDRAND` of that mode | It finds the instruction in a static libstdc++ or a cryptographic library that never executes it, and the job would always take commit checkpoints |
| Patching `RDRAND` into a trap | A thread that blocks `SIGSEGV` would crash in a healthy job |
| An audit before the first omission | The first commits would send the whole grid, and a later divergence would still be missed |

- **Also open.** A crash between the end of a worker with unsent pages and the end of the job needs the same replay. Sending the pages before the exit closes that, and
  cost 3.5 s on 64 machines; see [automatic-replication.md](../decisions/automatic-replication.md#the-pages-of-an-exited-rank).
- **Tests.** `timestamp_loses_unsent_pages`. `failed_rebuild_loses_unsent_pages` uses `RDRAND`.
