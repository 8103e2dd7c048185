# A node that starts many workers counts as hung

Lead of the tester of stress and limits (a model), with 100 workers on a loaded core.

- **Symptom.** "Node N stops its heartbeats" at the start of a job, and the node is evicted.
- **Cause.** One handler starts all workers, and each `vfork` waits for its `execve`. None of that counted as progress of the protocol thread.
- **Fix.** Each started process does. A single `execve` that blocks for over 5 s is still a hang, after which the ranks start elsewhere.
- **Test.** `slow_worker_starts_hang_node`, which delays each `execve` through fanotify.
