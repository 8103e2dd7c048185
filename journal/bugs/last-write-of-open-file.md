# An open file's last write was repeated over another program's change

**Finding.** From reading, after [the fix for closed files](output-repeated-after-close.md), by a model.

**Symptom.** A rank wrote a flag into an open file, and another program reset it. After a crash the flag was set again.

**Cause.** The write's result reached the backup only with the next output or commit, and a successor repeated it unchecked.

**Fix.** A write over existing bytes returns only when the backup has its result. The result of a write that extends a file is
sent before the next logged call, by which the program could learn of the change. If such a write has to be repeated, other bytes
at its offset or a file that ends before it lose the rank.

**Cost.** A second round trip for each write over existing bytes, and one for each run of writes that a read or another logged
call ends. Unlinked files pay neither. On three nodes of one overloaded machine, a write of 64 bytes took 564 to 647 µs instead of 307
to 367 µs, and an extension with a read 561 to 689 µs instead of 291 to 338 µs (three runs each).

**Second fix.** Another program could truncate or zero an extension before the rank's next call, and the file then looked as if the
write had not happened (`truncated_extension_is_repeated`). Every write to a file with a name now returns only when the backup has its
result. So buffered output waits for one round trip, and on a shared file system for `fdatasync`, every 4 KiB. The `close` after such a write
still reaches the backup, or a successor would need the file: `last_write_repeated_after_close` caught a first attempt without that.

On three nodes of one overloaded machine, 8 MiB of 64-byte `fwrite` calls to a local disk took 1.6 to 1.9 s instead of 33 to 51 ms (three
runs each). A shared file system was not measured.

**Still open.** The rank fails inside the write, and those bytes are truncated or zeroed before its restart. The file cannot show that.

**Tests.** `AReplayKeepsAnotherProgramsChangeOfTheLastWrite` and `AWriteWithoutAResultIsNotRepeatedOverOtherBytes`.

The open finding `interrupted_call_misjudges_other_change` shows a remaining case. The auditor of the known issues, a model, wrote it.
