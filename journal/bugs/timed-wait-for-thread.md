# A timed wait for a thread shifts the replayed clock readings

Finding: `timed_wait_for_thread_loses_rank`, by the tester of the core (a model).

- **Symptom.** The initial thread polls a task with `wait_for`, and prints its elapsed time. After a crash before the
  next commit, the replay writes other data, and the job ends with 1.
- **Cause, from reading.** The clock readings of the loop are logged, but the results of its futex waits are not. The
  successor makes another number of readings, so `seek_hint` gives the last one another record.
- **Fix.** See [output-after-event](output-after-event.md).
