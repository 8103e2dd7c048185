# An undo record released the rank's fcntl lock

Finding: `undo_record_releases_file_lock`, by the tester of the operator's tools (a model).

- **Symptom.** After a snapshot, a rank overwrote bytes under a record lock, through a write-only descriptor. Another process got the lock meanwhile, and updates were lost with status 0.
- **Cause.** `read_bytes` opened the file again and closed it, which releases all record locks of the process on that file. It took them again, but after the waiter's turn.
- **Fix.** Once a process has taken any record lock, a helper process with a copy of its descriptor table opens, reads and closes the file. That holds for every caller, and the repair is deleted.
- **Rejected.** Keeping the descriptor open: it has a number that the program expects to get, and moving it closes one. A helper only for files in the table of held locks, which lacks those of other threads.
- **Cost.** One `clone` for each such read, in those processes only. If it fails, so does the read, and a resume is unverified.
- **Test.** The finding.
