# A crash exhausted the survivors' open files

Finding: `crash_exhausts_open_files`, by the tester of stress and limits (a model).

- **Symptom.** Under `ulimit -n 1024`, three nodes with 48 workers each ran until one crashed. The survivors then failed
  with "Too many open files". With 51 to 58 workers per node, some ended with "cannot open directory: Too many open files [/proc]", and
  once the other survivor then waited for a second machine.
- **Causes.** A node held 14 descriptors per worker and 4 more during a checkpoint, and took over half as many workers again. Checkpoints could take its last
  descriptor, so `list_processes` threw, and the node exited like a failed one.
- **First fix, which did not suffice.** All output pipes share one epoll instance, which left 12, and a job warns at its start. The restored ranks' checkpoints still exhausted a survivor.
- **Fix.** A program that is the node's own child never opens the two pipes for programs under wrappers, so the node closes them. The file of an input log is
  created at its first use, which a pending checkpoint rarely reaches. That leaves at most 10 per worker, and usually 2 more during a checkpoint.
  `check_descriptor_reserve` refuses a checkpoint's file, a replay and a new worker unless 32 descriptors are free.
- **Measured,** once each, with one crash of three nodes. 48 workers per node with `--max-replay-time 0.2`: a peak of 925, and no rank unprotected. 60 and 70 per node: a peak of 993, unprotected ranks, and status 0.
- **Rejected.** Spreading the checkpoints over time: a request waits for its rank's next commit, so a blocked rank would hold up the others. All checkpoints in
  one file: a restore needs a descriptor with the image at offset 0, and a copy would delay each recovery.
- **Limit.** The need still grows with the workers, as docs/reference/limitations.md states. The warning assumes a wrapper and large logs, so the script's job still gets it.
- **Cost.** About 33 system calls on the disk thread for each file.
- **Tests.** The script, `descriptor_shortage_is_reported`, `CheckpointStoreTest.CheckpointWithFewInputsTakesOneDescriptor` and `CheckpointStoreTest.CheckpointsLeaveDescriptorsForTheSearchOfProcesses`.
