# The children of an evicted rank kept writing files

**Finding.** `k07_evicted_rank_writes_files`, by the tester of known issues, a model.

**Symptom.** A host was cut off, and its rank restarted elsewhere. The old process's child, or a thread that blocked signals,
kept appending to the same file.

**Cause.** The [lease](../decisions/fencing.md) suspended only the worker's own threads, by `SIGURG`.

**Fix.** At each tick without a lease, the node stops the process trees of its restartable workers with `SIGSTOP`. It continues
those that it has stopped when the lease returns, and kills them when it discards its state.

**A bug of that fix** (`short_pause_ends_job_under_gdb`, by a tester of the operator's tools, a model). `gdb -batch` ended at the `SIGSTOP` of a
short pause, and the job with it. A traced process now gets no signal from the node, and keeps only its own lease timer.

**A regression.** Once subprocesses were traced on a rank's first host too, that exception covered all of them, and both findings failed again in CI. The library's own tracer no longer counts as a debugger.

**Cost.** About two scans of `/proc` per expiry, and a `SIGCONT` for the workers afterwards. A job with leases pays nothing.

**Still open.** A node that is paused or
hung itself stops nothing until it continues: `woken_child_writes_files`.

**Test.** `evicted_rank_child_writes_files`.
