# Findings that needed an upgrade step

These scripts failed in the first full run under the restart contract. Their limits, seeds and assertions are unchanged.

| Finding | Cause | Change |
|---|---|---|
| `isolated_node_evicts_healthy_peer` | Its program read a reduction after a start in `main` at an unmarked split barrier, which is now refused (1 of 13 runs) | It uses `tdm_begin_split_barrier` and `tdm_end_split_barrier`. With every fault forced between the halves, the old program failed 4 of 4 runs, and the new one none |
| `slurm_redirected_step_fails_job` | It allows no other lines in the log, and the job warned of its local working directory | It passes `--common-directory` |
| `replay_failure_in_checkpoint_hangs` | It delayed the restart in a wrapper, which no longer runs twice | `--restore-prefix` delays it. The job now finishes, because a restart no longer checks the sizes of closed files. The script always accepted that |

## Reviewed by a model that did not write the change

From the diffs: accepted. Each applies an upgrade step of the changelog. `replay_failure_in_checkpoint_hangs` no longer causes a failed replay, because the check
that deadlocked is deleted. It now shows only that a checkpoint request during a delayed restore does not hang.

Not checked: no script was run.

## A second review, also by a model that did not write the changes

It found `isolated_node_evicts_healthy_peer` and `slurm_redirected_step_fails_job` as strict as before.

`replay_failure_in_checkpoint_hangs` had become weaker, because no replay failed in it. The script now has the reviewer's repair: the file stays
open, and is removed instead of truncated. Only status 1 with the file's name passes.

The reviewer also noticed that the clause "the owner can change the mode" of `is_modifiable` had no test since `UsersOwnFileIsNotInstalled`
was deleted. `ReadOnlyPathIsNotInstalledIfTheUserOwnsIt` checks it as the user `nobody`, and fails without that clause.
