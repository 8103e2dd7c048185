# Tests changed by the unverified mark and by second starts

The [decision](../decisions/second-starts.md) has the reasons.

| Test | Old verdict | New verdict | Replacement |
|---|---|---|---|
| `kill_during_setup_before_init` | Open: an appended line was repeated | Unverified | The row `setup_append` |
| `setup_output_repeated` | The launcher dropped the repeated lines | Unverified | The row `setup_output`. `SetupWithoutEffect` requires that buffered output appears once |
| `repeated_setup_append_exits_with_0` | Status 1 if and only if a line was repeated | Unverified once the file is open | The row `setup_append`, and `SetupWithEffect` |
| `shared_setup_log_fails_job` | Open: status 1 although the log was exact | Unverified, because the file was open | `SetupWithEffect` |
| `fallback_to_main_without_position` | Open: a wrong count with status 0 | Unverified | The row `fallback_without_position` |
| `unmarked_split_barrier_reads_next_value` | Open: the next barrier's value | Refused | The rows `unmarked_split_barrier` and `marked_split_barrier` |
| `per_rank_elements_after_worker_count_change` | Open | Fixed | The unchanged script |
| `woken_child_writes_files` | Open: the child wrote after its successor | Fixed: unverified | The script now runs the job to its end, and requires the mark whether or not the child wrote. Its control also requires status 0 |
| `Storage`: a manifest of a later version | Version 2 was refused | Version 3 is refused | `UnverifiedJob.ManifestOfVersionTwoIsRead` |
| The worker's `misuse_functions` | The unknown flag was 8 | It is 16 | |
| The snapshot tests' two workers | They resumed with any worker count | The same assertions | They pass `TDM_ANY_WORKER_COUNT` |
| The simulator's check of the job's end | Status 0 unless a rank was lost | Also the unverified status | `MarkChecker` requires a cause for it |
| `Restart.FallbackToMainDetectsSkippedWritesAfterTheLastCommit` | Two fallbacks ended with status 0 | Unverified | It requires the same sums, and the mark. An open pipe now causes the fallback, because a subprocess no longer does |
| `Restart.RestartableRankStartsInMainAfterADivergence` | Status 0 | Unverified | It requires that the computation finishes |
| `faults_auto` and `faults_replay`: `check_finished_job` | Status 0, also after a fallback to `main`. The workload's probes race on purpose, so its replays can diverge after the last commit | Unverified after a second start | The same check of the history. Status 0 now requires that no rank has two histories, and status 1 the mark, with no other cause of a fallback than that divergence |
| `tests/recorded_workload`, profiles `early` and `restartable` | Status 0 | Also unverified by a second start | The same check of the record |
| `tests/faults/campaign.py`, and the second kill during a recovery | Status 0 | Also unverified by a second start, except for the benchmark | The same check of the history |
| `isolated_node_evicts_healthy_peer` | Status 0 after its unprotected ranks started again in `main` | Unverified | The same checks of progress and of the history |
| `freed_position_after_worker_count_change`, `heap_after_resume_with_more_workers`, `resume_resets_last_rank_position` | They resumed with another worker count | The same assertions | They pass `TDM_ANY_WORKER_COUNT` |

## Reviewed by a model that did not write the change

From the diffs and the rows: accepted. Each test that now accepts status 1 requires the mark's message and keeps its check of the history or the result.
`faults_auto` and the campaigns accept either status, so they would not notice more frequent second starts, as before.

Not checked: no test was run, and `MarkChecker` and `SetupWithEffect` were not read.
