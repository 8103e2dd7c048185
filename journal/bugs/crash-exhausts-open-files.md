# A crash exhausted the survivors' open files

Finding: `crash_exhausts_open_files`, by the tester of stress and limits (a model).

- **Symptom.** Under `ulimit -n 1024`, three nodes with 48 workers each ran until one crashed. The survivors then failed
  with "Too many open files".
- **Cause.** A node held 14 descriptors per worker, and took over half as many workers again. The checks at the
  start and in `doctor` counted only the launcher's descriptors.
- **Fix.** All output pipes share one epoll instance, which leaves 12. The first node of each host, and `doctor`, warn if the
  need after one failure can exceed the limit.
- **Not fixed.** The need still grows with the workers: each has sockets, pipes and checkpoint files without names, which cannot be closed and reopened.
  The script's job gets the warning, because it assumes a pending checkpoint of every shard.
- **Tests.** The script, and `descriptor_shortage_is_reported`.
