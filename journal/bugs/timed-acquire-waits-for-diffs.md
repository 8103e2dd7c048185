# A timed acquire waited for the transfer of earlier writes

Found by the tester of the core, a model.

- **Symptom.** On a slow link, a timeout of 100 ms had not expired after 40 s.
- **Cause.** An acquire joined the lock's queue, and could be cancelled, only when the backups had the rank's staged diffs.
- **Fix.** A timed acquire joins at once, and times out as soon as a holder is known. A grant still needs the backups' confirmation.
- **Cost.** Other waiters of a lock that such an acquire wins wait for that transfer too.
- **Test.** `timed_acquire_waits_for_bulk_transfer`.
