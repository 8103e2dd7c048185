# An unlinked file lacked the writes through /proc/self/fd

**Finding.** `unlinked_file_written_through_proc`, by the tester of the clients, a model. Its script was lost, so the test
was written from the name.

**Symptom.** After a restart, an unlinked file had its old contents. The status was 0.

**Cause.** A replay does not touch a file that the log closes, because its writes are on the disk. That is false for a file
that the restore has rebuilt.

**Fix.** A replayed `open` or `truncate` whose path leads to a rebuilt file acts on that file, and the new descriptor's
writes are repeated.

**Cost.** One `stat` per replayed `open` in `/proc` or `/dev`.

**Test.** The finding's script.
