# A failed exclusive creation succeeded after a restart

**Finding.** `concurrent_exclusive_create`, by the tester of restarts, a model.

**Symptom.** All ranks called `mkdir` or `open` with `O_EXCL` on one path. After a node failure, two or three of them had
succeeded.

**Cause.** The intent said that the path was absent, and another rank created it during the round trip to the backup. The
result stayed in the process until its next output or commit. A successor that had only the intent took the existing path
for its predecessor's work.

**Fix.** A call that creates or removes a path returns only when the backup has its result.

**Cost.** A second round trip for each such call.

**Still open.** If the process fails inside the call, between the two round trips, and another process creates or removes
the same path, the successor still reports success. The path does not show its creator. Creating it under a private name
and publishing it with `RENAME_NOREPLACE` would, but NFS refuses that flag, and a directory has no hard links.

**Test.** The finding's script.
