# A restart knew directories only by their paths

**Finding.** `replaced_working_directory` and `protected_rank_without_path`, by the tester of the clients, a model. Its
script was lost, so the test was written from the name.

**Symptom.** After `mv case case.old; mkdir case`, a restarted rank worked in the new directory, with status 0. A rank that
had removed its working directory counted as protected, but was lost.

**Cause.** Only regular files had an identity in checkpoints and records.

**Fix.** The working directory and open directories have an inode number and a birth time too, and a replaced one loses the
rank with its path, like a file. A directory that was removed at the checkpoint, or that the log removes, is restored as a
new removed one.

**Cost.** A few system calls per checkpoint and `chdir`.

Later entries cover [the parent of a removed directory](parent-of-removed-directory.md) and [long paths](long-working-directory.md).

**Test.** The findings' scripts.

**Compared with the manual of 0.2.0.** "Variables, heap, threads, signal handlers, timers, working directory: As before" had no
limit, so the loss of the rank was a bug: `renamed_working_directory_loses_rank`, by the reviewer of changed tests (a model). A restore now
tries the siblings of the directory and of each ancestor, and requires the same mount, inode number and birth time. An open directory falls under "Absent or
replaced: The rank is lost, with the path in the message". The fixed script guards against the wrong result.

**A move to another parent** still lost the rank: `moved_working_directory_loses_rank`, by the auditor of the known issues, a model. If the siblings fail, the restore now searches up to 20,000 entries of the
file system breadth-first from the nearest remaining ancestor, with the same test of identity. `open_by_handle_at` would need no search, but requires a privilege.
