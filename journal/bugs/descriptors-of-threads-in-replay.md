# A replayed open took another thread's descriptor

**Finding.** `replayed_open_replaces_thread_descriptor`, by the tester of the clients, a model.

**Symptom.** In a replay, a second thread read another file than the one that it had opened. The sum was wrong, with status 0.

**Cause.** Only the initial thread's numbers are logged. The other thread got the lowest free one, which `dup3` then replaced.

**Fix.** A replay keeps each number occupied that a remaining record opens. If another thread has it all the same, the replay waits
5 s for its `close`, and then reports a divergence.

The first fix also reserved a number that the initial thread uses before it opens it. The thread that had opened that file then got
another number, and the replay diverged. A tester of that fix, a model, found this as `descriptor_from_thread_changes_in_replay`. Such a number
now stays free until its `close`.

**Cost.** Up to four system calls per replayed `open`. Another thread may get other numbers than in the failed process.

**Tests.** The findings' scripts.
