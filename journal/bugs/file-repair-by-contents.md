# A replay reverted later changes of a file

**Findings.** `overwrite_through_second_descriptor`, `other_rank_zeroes_or_truncates_file`, `direct_io_file_in_replay` and
`write_back_error_then_restart`. The testers of restarts and of leads, both models, found them.

**Symptom.** After one node failure, a header that the rank had patched through a second descriptor had its old value, and
records that another rank had zeroed or truncated were back. The job ended with status 0. A rank that wrote with `O_DIRECT`
was lost, and a write-back error disappeared with the failed process.

**Cause.** A commit synced a file only after a write that did not extend it. A replay repeated the other writes wherever the
file had zeros or ended, and all writes after the last commit. The contents do not show whether the failed host's cache
lost a write or a later operation replaced it. The comparison read into an unaligned buffer. The error of the library's
own `fdatasync` was only in the memory of the process.

**Fix.** The last written file is synced before any record goes to the backup, so at most one descriptor has unsynced
writes. A replay repeats only the last intent, and the writes to files that the restore has created. A failed sync ends
the protection until the next checkpoint, which has the error for the program's next `fsync` or `close`.

**Cost.** On a file system that is not host-local, one `fdatasync` per write outside a write run, and per run. NFS and
Lustre were not measured. Host-local files are still never synced.

**Tests.** The findings' scripts, `SharedFileSystemTest` and `ReplayKeepsAnotherRanksLaterZerosAndTruncation`.
