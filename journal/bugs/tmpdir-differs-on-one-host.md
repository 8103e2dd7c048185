# One crash ended a job on one host whose nodes had different values of TMPDIR

Finding: `tmpdir_differs_on_one_host`. Found by the author of `LocalStore`, and confirmed by the tester of its fixes (models).

- **Symptom.** The nodes warned, and the crash of node 0 ended the job.
- **Cause.** Each node created its own store, and only one held the record.
- **Fix.** The search in `/proc` for a deleted store also accepts the job's file under another `TMPDIR`, from a process in the same network
  namespace. An abstract socket address serializes the search and the creation, for at most 5 s.
- **Rejected.** A refusal at the start would break jobs that run without a failure. `/dev/shm` would break containers that share only `TMPDIR`.
- **Limits, from reading.** Nodes in separate containers, and those whose `TMPDIR` refuses shared mappings, still only warn.
- **Tests.** The finding, and `LocalStoreTest.ConcurrentUsersWithDifferentParentDirectoriesShareOneFile`.
