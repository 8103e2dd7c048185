# An open file's last write was repeated over another program's change

**Finding.** From reading, after [the fix for closed files](bug-output-repeated-after-close.md), by a model.

**Symptom.** A rank wrote a flag into an open file, and another program reset it. After a crash the flag was set again.

**Cause.** The write's result reached the backup only with the next output or commit, and a successor repeated it unchecked.

**Fix.** A write over existing bytes returns only when the backup has its result. The result of a write that extends a file is
sent before the next logged call, by which the program could learn of the change. If such a write has to be repeated, other bytes
at its offset or a file that ends before it lose the rank.

**Cost.** A second round trip for each write over existing bytes, and one for each run of writes that a read or another logged
call ends. Unlinked files pay neither. On three nodes of one overloaded machine, a write of 64 bytes took 564 to 647 µs instead of 307
to 367 µs, and an extension with a read 561 to 689 µs instead of 291 to 338 µs (three runs each).

**Still open.** Another program truncates or zeroes an extension before the rank's next call. The file then looks as if the write
had not happened. Only a round trip after every write would narrow that to the call itself, and buffered output would then wait
for the backup and for `fdatasync` every 4 KiB. `truncated_extension_is_repeated` shows it.

**Tests.** `AReplayKeepsAnotherProgramsChangeOfTheLastWrite` and `AWriteWithoutAResultIsNotRepeatedOverOtherBytes`.
