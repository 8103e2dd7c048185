# A progress bar left a Python rank unprotected

Finding: `tqdm_unprotects_rank`, by the tester of the clients (a model).

- **Symptom.** "a writable shared mapping of /dev/shm/sem.*", and no protection for the whole job.
- **Cause.** tqdm creates a `multiprocessing.RLock`, which is an unlinked POSIX semaphore. Checkpoints refused every writable shared mapping.
- **Fix.** A semaphore that has no name in `/dev/shm`, and that no other process maps, is saved like private memory. It is restored as an anonymous
  shared page, so later children share it.
- **Cost.** The first checkpoint with it, and the first after each fork or restart, reads `/proc/PID/maps` of all the user's processes. A process
  of another user or PID namespace that has opened the semaphore before its removal is not seen.
- **Tests.** `unshared_semaphore_unprotects_rank`, and the finding's script, which needs tqdm.

The open finding `named_semaphore_unprotects_rank` shows a remaining case. The auditor of the known issues, a model, wrote it.

**An attempt at it, not kept.** Checkpoints saved a named semaphore too if no other process mapped it. The finding then passed. In a second program, rank 0 opened that name and posted
after rank 1's restart: rank 1 read 0 instead of 1, with status 0. No checkpoint can know who will open the name later, and a post between the checkpoint and the loss of a host leaves no record.
