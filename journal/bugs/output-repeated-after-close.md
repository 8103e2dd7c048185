# The last output was repeated after its file was closed

**Finding.** `last_write_repeated_after_close`, by the tester of the clients, a model. Its script was lost, so the test was
written from the name.

**Symptom.** A rank wrote and closed a file, and another program changed it. A restart then wrote or truncated it again, or
lost the rank if the file was gone.

**Cause.** The result of an output reached the backup only with the next output or commit, however much later.

**Fix.** An output other than a write returns only when the backup has its result. So does the `close` or `fsync` of the
descriptor with the last write, and the log's tail counts up to that record.

**Cost.** Two more round trips for a file that is created, written and closed. A second round trip for every write was
rejected, because consecutive writes now need none.

Files that stay open are in [a later entry](last-write-of-open-file.md).

**Test.** The finding's script.
