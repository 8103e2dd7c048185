# Substitutes for unlogged inputs gave a replay other values

Found by the tester of the fixes of threads' inputs (a model). All three were wrong results with status 0, and reported
losses before [that fix](unlogged-inputs-lose-ordinary-ranks.md). The findings' scripts are the tests.

- **`thread_continues_listing_in_replay`.** A thread counted 146 of 200 files. Only a listing that began at position 0 in the
  replay was served from the log. Now one that began before the checkpoint is too.
- **`updated_host_mapping_is_stale`.** Another process updated a host's mapped file after the rank's first output, and the replay
  read the checkpoint's contents. Now each output compares the status of every input for which a copy may stand in, and a change
  fails the replay. That loss stays open under `updated_host_mapping_loses_rank`. The cost is three system calls per such input and output; its time was not measured.
- **`thread_sees_later_directory_status`.** A thread read a directory's later modification time, so the rank kept an outdated
  file count. Comparing the status again would lose every rank whose thread calls `glob` or `Path.resolve` beside its outputs.
  `directory_statuses.cpp` instead logs each new result of a thread's `stat`, `fstat` or `statx` before the next output, by the
  number of outputs and of calls for that path, and serves it in the replay. A change of the permissions fails the replay, because
  `access` executes again. The cost is one `stat` per examined directory and output; its time was not measured.
