# The outbox grew without bound behind a slow backup

Finding: `slow_backup_link_grows_outbox`, by the tester of recovery (a model).

- **Symptom.** Nodes grew by 400 MiB, and after one crash a copy exceeded the message limit and ended the last replica.
- **Cause.** A commit waited for its homes' seals, but not for their backups, and nothing bounded the commits in between.
- **Fix.** A commit waits while its rank has over 4 MiB, or 4 bulk intervals, that are not collected. It asks their homes
  to send the small log entries that would otherwise wait for a full message.
- **Not chosen.** Delaying the seal's answer at a home with a backlog misses a queue that is blocked by another
  writer's uncommitted seal.
- **Left.** A `CopyEntry` is not split. It has one block's waiting diffs: at most about 5 MiB from the outbox, and five
  prepared intervals of each writer. About 200 ranks that each rewrite that whole block in bulk intervals, behind a blocked
  queue, would still reach the limit of 256 MiB (computed).
- **Tests.** The script, and `Outbox.StaysBoundedBehindASlowBackupOfItsHome`, which fails without the wait.
