# A move that the job chose itself could end the job

Findings: `short_pauses_move_unreplayable_rank`, `short_pauses_exhaust_memory`, `returning_host_lacks_executable` and
`moves_count_as_failures`, by the testers of restart, clusters and leads (models).

- **Symptom.** Four pauses of 0.5 s, or the return of a host, ended a job: the moved rank's replay diverged, or its new node lacked
  the program, an open file or the memory. Five failures and four moves counted as nine failures. A move that waited for a commit
  blocked withdrawals.
- **Cause.** A fresh checkpoint counted as proof that the rank could continue elsewhere. The rank kept committing after it, and its
  process was killed before the target had done anything.
- **Fix.** The rank is held at its checkpoint, so there is nothing to replay. The target restores that checkpoint on trial, opens
  its files, and checks the command's files and its own memory (`rank_moves.h`). A node forecasts the others' memory before it asks
  to withdraw. A cancelled move is repeated with a back-off, and a withdrawal replaces a move for balance.
- **Rejected.** A trial replay of the commits after the checkpoint proves nothing for a nondeterministic rank. A hold without a
  timeout deadlocks when another moving rank needs the held one to reach its own checkpoint.
- **Cost.** A moving rank, and each rank that waits for it, stalls for the transfer of one checkpoint and the trial. If the moving
  ranks never meet at checkpoints, each attempt stalls one for up to 15 s. With `--restart phases` a move always takes two epochs.
  Ranks do not move to a host on which a library of theirs has another path.
- **Gaps of that fix,** by another tester of the operator's tools (a model). A written local file counted only while it existed, so a rank
  that renamed it moved away from it, with a wrong result (`move_leaves_local_file_behind`). The target must now see the same directory
  on the same host, so a rank that has ever written a local file, even a temporary one, no longer moves to another host. A rank
  without a checkpoint was moved although its executable had been rebuilt (`move_after_rebuild_ends_job`) or its input was gone
  (`move_loses_standard_input`). It now stays.
- **Remaining.** If the membership store executes the move over 30 s late, the ranks replay as after a failure. A wrapper is not
  run on trial, because it may have effects ([its failure undoes the move](wrapper-fails-after-move.md)). No log shows local files under `--restart phases`; for others see
  [local paths](move-leaves-local-paths.md).
- **Tests.** The scripts, `restart_jobs.move.*`, `MoveRequirements.*`, and the last four tests of `withdrawal_test.cpp`.
