# A replay repeated reads whose lock it had lost

Found by the tester of the core, a model.

- **Symptom.** A rank read a file and its standard input under a lock, and its node failed inside the release. Another rank then
  changed the file under that lock, and the successor committed the old contents after it, with status 0.
- **Cause.** A replay repeats its log up to the last read of standard input or the last intent. Only the entry that followed those
  records, a commit or an output, reserved the rank's locks.
- **Fix.** The entry that carries such a record reserves the locks itself.
- **A bug of that fix** (`lock_after_binding_input_deadlocks`, by a tester of the fixes, a model). It reserved the locks that were held when the
  records were sent. A successor need not repeat an acquire that followed the record, so another rank could wait for that lock for ever.
  The worker now names the locks that it has acquired after its last binding record, and those stay free.
- **Cost.** The identifiers of the held locks in that entry.
- **Test.** `stale_file_read_before_input_read`.
