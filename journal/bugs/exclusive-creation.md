# A failed exclusive creation succeeded after a restart

**Finding.** `concurrent_exclusive_create`, by the tester of restarts, a model.

**Symptom.** All ranks called `mkdir` or `open` with `O_EXCL` on one path. After a node failure, two or three of them had
succeeded.

**Cause.** The intent said that the path was absent, and another rank created it during the round trip to the backup. The
result stayed in the process until its next output or commit. A successor that had only the intent took the existing path
for its predecessor's work.

**Fix.** A call that creates or removes a path holds the [job-wide file lock](identical-append.md) of that path, until the
backup has its result. Waiting for the result alone left the window between the two round trips. Creating the path under a private
name and publishing it with `RENAME_NOREPLACE` was rejected: NFS refuses that flag, and a directory has no hard links.

**Cost.** The lock's token and a second round trip for each such call.

**Still open.** Processes outside the job, children and second threads take no token.

**Test.** The finding's script.
