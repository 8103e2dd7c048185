# A rank is lost after the file system of its open output was mounted again

- Class: lost job. Promises: R1, R7.
- Trigger: the file system of an open output fails, and is detached and mounted again. After a checkpoint, the node crashes.
- Expected: the job continues, as it does without the crash. Actual: "the open file /errors.log cannot be opened again".
- Cause: the checkpoint has the path that `/proc` reports, which lacks the detached mount point.
- Found by: reading, and shown by the auditor of the known issues (both models).
- Fix: a process remembers its mount points by their IDs. A checkpoint prefixes the path of a descriptor whose mount has left the table (`detached_mounts.h`). If that mount's FUSE
  server has ended, a placeholder replaces the descriptor, so its writes fail after a restart as they did before, with `EBADF` instead of `ENOTCONN`.
- Wrong guess: `fstat` shows a dead server. It has a cached result for a second, so the restored rank could write again. `fstatfs` always asks the server.
- Cost: each checkpoint reads `/proc/self/fdinfo` for each open file, and the mount table once if one is outside the root mount.
- Not covered: a file system that was mounted after the process's first checkpoint.
- Tests: `remounted_output_loses_rank`, which now also writes before and after the crash, and `detached_output_loses_rank`.
