# A crash exhausted the survivors' open files

Finding: `crash_exhausts_open_files`, by the tester of stress and limits (a model). It is partly fixed, and stays open.

- **Symptom.** Under `ulimit -n 1024`, three nodes with 48 workers each ran until one crashed. The survivors then failed
  with "Too many open files".
- **Cause.** A node held 14 descriptors per worker, and took over half as many workers again. The checks at the
  start and in `doctor` counted only the launcher's descriptors.
- **Fix.** All output pipes share one epoll instance, which leaves 12. The first node of each host, and `doctor`, warn if the
  need after one failure can exceed the limit.
- **Not fixed.** The need still grows with the workers: each has sockets, pipes and checkpoint files without names, which cannot be closed and reopened.
  The script's job now gets the warning, and finished in 6 of 6 runs. But the checkpoints of the restored ranks still exhausted a survivor's descriptors, which
  left ranks unprotected, so the script now also refuses that message. A whole fix keeps a node's checkpoints in a fixed number of files.
- **The hang.** In 1 of 8 runs with 51 to 58 workers per node, one survivor had exited, and the other waited for a second machine, which lasts until
  `--unavailable-timeout`. In four others a node ended with "cannot open directory: Too many open files [/proc]", from `list_processes`. From reading, such a node can exit
  before the job's end is recorded. Descriptors reserved for the exit should fix that; they were not tried.
- **Tests.** The script, and `descriptor_shortage_is_reported`.
