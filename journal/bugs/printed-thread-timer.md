# A rank that has printed another thread's timer is lost at a crash

Finding: `printed_thread_timer_loses_rank`, by the tester of OpenMP regions and automatic restart (a model).

- **Symptom.** A rank prints the `omp_get_wtime` of a thread other than thread 0, and its node crashes before the next
  commit. The replay diverges, and the job ends with 1.
- **Cause, from reading.** That reading is not logged. `handle_unrecorded_hint` requires a checkpoint only at the next
  commit, so the earlier output is replayed with a new reading.
- **Fix.** See [output-after-event](output-after-event.md).
