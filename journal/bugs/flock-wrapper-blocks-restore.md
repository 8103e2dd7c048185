# A restored program waited for its wrapper's file lock

Finding: `flock_wrapper_blocks_restore`. Found by the tester of the wrapper fixes, a model.

- **Symptom.** Under `flock FILE ./solver`, one crash stalled the job.
- **Cause.** The restore closed the inherited descriptor, opened the file again, and waited for the lock that the new `flock` held.
- **Fix.** An inherited descriptor gets the new wrapper's locked description of the same file. The lock of an unused inherited
  descriptor whose file is missing is skipped, like the file.
- **Test.** The finding.
