# Tests changed by rule O

The rows are in `tests/contract/rows/output.py`.

| Test | Old verdict | Change | New verdict |
|---|---|---|---|
| `k06_node_output_repeated` | open | Deleted. It compared the nodes' own output, which is now a copy. Replaced by the rows `many_lines`, `many_lines_and_pause`, `shared_run_directory` and `no_run_directory*` | exact; unverified without a run directory |
| `node_without_input_gives_end_of_file` | open | Deleted. Replaced by the rows `input_on_one_node*` and `different_input*` | refused |
| `slurm_crash_loses_forwarded_output` | open | The ranks no longer wait for the reader, so the program prints 20 steps, and the script also accepts that as its trigger. It now requires `COMPLETED` and every line once, in order | fixed |
| `stopped_job_drops_incomplete_line` | open | It reads `tidemark output` instead of the nodes' copy. The control is unchanged | fixed |
| `stopped_node_loses_unprotected_line` | fixed | It expects status 1, because the rank starts again in `main`. The byte count is unchanged | fixed |
| `slurm_requeues_failed_program` | open | None | fixed |
| `slurm_ignores_output_error` | fixed: status 0 if and only if no line is repeated | `tee -a` no longer runs twice. It is now `slurm_unverified_job_is_not_requeued`, which requires `FAILED`, the rank's name and no requeue | fixed |
| `slurm_redirected_step_fails_job` | fixed | With `SLURM_STDOUTMODE`, the ranks' output is in the job's own file. The script requires exactly those lines there | fixed |
| Findings that use `start_node` of `support/hosts.py`; `name_server_on_failed_host`, `thread_id_reused_after_restart`, `checkpoint_disk_hangs`, `pause_while_backup_cannot_store_checkpoint`, `short_pauses_move_unreplayable_rank` | fixed or slow | The nodes get a `--run-directory` | unchanged |
| `OutputDelivery.IncompleteLineSurvivesTheCrashOfAStandaloneNode` | passed | The nodes get a `--run-directory`. The same assertions also apply to `tidemark output` | passes |
| `OutputPipe.NumbersAReplaysBytesFromItsCheckpoint` | passed | The pipe returns the repeated bytes, which the files need. The forwarder omits them from the copy | passes |
| `StreamMergerTest.RepeatedSetupPrintsOnlyNewAndChangedLines` | passed | Deleted with the comparison. A setup that prints and runs again is unverified under rule S | |

## Reviewed by a model that did not write the change

From the diffs and the rows: accepted. The Slurm scripts are stricter than before. The program of `slurm_crash_loses_forwarded_output` also calls `setvbuf`
after `tdm_init_worker` now, which would otherwise select line buffering. The benchmarks' nodes get a `--run-directory` too.

Not checked: no script was run, and the logic of `job.sbatch` was not reviewed.
