# A lookup of heap claims on a second thread ends the protection

Finding: `heap_lookup_on_second_thread_unprotects`, by a tester of fixes (a model). It was a regression of the
[replay of claims](heap-claims-in-replay.md), and was never released.

- **Symptom.** A second thread maps the heap, or frees a block of another rank's new claim, and then synchronizes. The rank is
  unprotected at once, so one crash ends the job.
- **Cause.** The call log cannot record another thread's lookup, so it required a commit checkpoint, which only the initial thread can take.
- **Fix.** Only the initial thread's lookups enter the call log. The log of pages repeats the others up to the last commit.
- **Remaining.** After the last commit, a second thread's claims can still get other addresses in a replay.

`thread_heap_claims_change_addresses` showed a remaining case, which [a checkpoint before the output](output-after-event.md) has fixed. The auditor of the known issues, a model, wrote it.
