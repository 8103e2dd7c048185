# An append was lost if another rank appended the same bytes

**Finding.** `k05_identical_append`, by the tester of known issues, a model.

**Symptom.** Four ranks appended equal lines to one file, without a lock. After two node failures, one or two of 12,000 lines
were missing, and the status was 0.

**Cause.** A successor that has only the intent of an append searches the file for its bytes, and took any match for its own.

**Change.** An append returns only when the backup has its result, so the search happens only after a failure inside the
call. More than one match proves that others append the same bytes, and the rank is then lost with a message. The rest of a
partial append is appended, because `pwrite` appends too on some FUSE file systems.

**Cost.** A second round trip per append. The finding's job, whose ranks are nearly always inside `write`, is now lost.

**Still open.** A single match still counts as the rank's own write. An exact answer needs a lock on the file's end that
outlives its holder. The kernel's locks do not, a lock file would appear in the program's directories, and NFS before version
4.2 has no extended attributes. Tidemark's locks commit, which is impossible inside a trapped call. None of these was built.

**Test.** `AnAppendIsNotConfusedWithEqualOnesOfOtherProcesses`.
