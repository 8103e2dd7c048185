# Substitutes for unlogged inputs gave a replay other values

Found by the tester of the fixes of threads' inputs (a model). All three were wrong results with status 0, and reported
losses before [that fix](bug-unlogged-inputs-lose-ordinary-ranks.md). The findings' scripts are the tests.

- **`thread_continues_listing_in_replay`.** A thread counted 146 of 200 files. Only a listing that began at position 0 in the
  replay was served from the log. Now one that began before the checkpoint is too.
- **`updated_host_mapping_is_stale`.** Another process updated a host's mapped file after the rank's first output, and the replay
  read the checkpoint's contents. Now each output compares the status of every input for which a copy may stand in, and a change
  fails the replay. That loss stays open under `append_to_mapped_file_loses_rank`. The cost is three system calls per such input and output; its time was not measured.
- **`thread_sees_later_directory_status`, open.** Comparing the status again would lose every rank whose thread calls `glob` or
  `Path.resolve` beside its outputs, since both examine the directory. The fix left to try logs the status with each change,
  as for listings, and serves it to `stat`, `fstat` and `statx`.
