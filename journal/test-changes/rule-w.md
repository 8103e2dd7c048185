# Tests of rule W

No wrapper or filter runs twice, so the scripts that attacked a second run have lost their trigger. Rows of
`tests/contract/rows/wrappers.py` replace them. Each row compares all files, both streams and the status with an undisturbed job,
under `tidemark run` and `tidemark node`. A `fixed` script required an exact result or a named error, and an `open` one showed a bug.

## Deleted scripts of tests/findings

| Scripts, with their earlier state | Outcome now | Rows |
|---|---|---|
| `appended_log_taken_for_overwritten` (fixed), `file_shortened_during_restart` (fixed), `file_shortened_under_unguarded_wrapper` (open), `longer_placeholder_replaces_rank_output` (open), `own_removal_blamed_on_wrapper` (fixed), `second_restart_replaces_rank_output` (fixed), `unguarded_wrapper_destroys_output` (open), `unguarded_wrapper_removes_output` (fixed), `wrapper_renames_unknown_output` (open), `wrapper_replaces_shorter_output` (fixed), `wrapper_rotates_other_rank_output` (fixed), `wrapper_rotates_redirected_log` (fixed), `wrapper_truncates_unknown_output` (fixed) | exact | `destructive_prologue` |
| `k08_wrapper_runs_again` (fixed) | exact; unverified with commands after the program | `destructive_prologue`, `epilogue` |
| `python_code_before_import_runs_again` (fixed), `unwrapped_python_script_runs_again` (fixed), `python_chdir_before_worker_links_outputs` (fixed) | exact | `python_prologue` |
| `guard_stops_sanitized_tool` (fixed), `signal_before_restore_under_wrapper` (fixed) | exact; no wrapper runs at a restore | `bash_script` |
| `flock_wrapper_blocks_restore` (fixed) | exact | `nested_wrappers` |
| `redirected_error_stream_loses_rank` (fixed) | exact | `redirection` |
| `removed_redirection_loses_rank` (fixed) | exact | `appending_redirection` |
| `saved_output_descriptor_unprotects_rank` (fixed) | exact | `saved_output_descriptor` |
| `filter_loses_output_before_init` (open), `filter_truncates_its_log` (fixed) | exact | `tee`, `tee_with_checkpoints` |
| `merged_wrapper_streams_repeat_filter_output` (fixed) | unverified | `tee_beside_merged_streams` |
| `appending_filter_repeats_output` (open), `filter_opens_log_during_restore` (fixed), `recreated_filter_log_fails_job` (fixed), `removed_filter_log_repeats_output` (fixed), `shared_filter_log_repetition_exits_with_0` (fixed) | unverified | `tee_append` |
| `buffered_filter_after_subprocess` (fixed), `filter_lacks_unlogged_output` (open), `filter_loss_exits_with_0` (fixed), `filter_with_other_letters_exits_with_0` (fixed), `filter_with_times_repeats_lines` (fixed), `filter_with_variable_width_repeats_lines` (open), `filter_with_wider_numbers_repeats_lines` (fixed), `growing_filter_log_fails_job` (open), `truncated_filter_log_repeats_output` (fixed), `unrelated_filter_log_fails_job` (fixed), `wrapper_with_buffered_filter` (fixed) | unverified | `sed`, `error_filter` |
| `helper_program_restores_checkpoint` (fixed), `stale_wrapper_file_exits_with_0` (fixed), `wrapper_overwrites_redirected_output` (fixed), `wrapper_reads_stale_file` (open) | unverified | `epilogue` |
| `kept_wrapper_epilogue_exits_with_0` (fixed), `truncation_keeps_wrapper_epilogue` (open) | unverified | `epilogue_after_worker_kill` |
| `wrapper_background_output_repeats_lines` (fixed) | unverified | `background_command` |
| `wrapper_input_pipe_loses_rank` (fixed), `wrapper_input_read_before_init` (open), `wrapper_pipes_standard_input` (fixed) | refused; exact after `read title` | `input_pipe`, `input_after_title`, `consumed_input_pipe` |
| `wrapper_passes_high_descriptor` (fixed) | refused | `high_descriptor` |
| `background_command_blocks_filter_exit` (fixed), `unawaited_filter_loses_last_output` (open) | complete output | `unawaited_filters` |

`saved_output_descriptor_unprotects_rank` and `unrelated_filter_log_fails_job` killed a node one second after a flag file appeared, and then
depended on the second run's timing. Their rows inject the fault at a crash point.

## Other tests

| Test | Before | Now |
|---|---|---|
| The 22 other tests of `wrapper_test.py`, about the guard and the size checks after a second run | Exact, or a named loss | Deleted with that code. `test_truncations_replacements_and_removals_are_not_repeated` has their commands, and requires the exact files |
| `test_other_runs_of_the_executable_are_not_restored` | Exact | The run after the program is now unverified (row `epilogue`). `test_earlier_run_of_the_executable_is_not_restored` keeps the run before it |
| `Restart.WrapperFindsTheOutputsUnderTheNamesOfItsLastStart` | Exact | Deleted. Its wrapper copies files after the program, which is unverified (row `epilogue`) |
| `is_successor` in `solver_jobs.py` | Skipped the guard's trial restore | That process no longer exists |
| `filter_killed_with_last_output` | Fixed, but its 4,000 `date` processes exceeded the job's timeout under load | Deleted. The row `unawaited_filters` has its forking and its delayed filter, and counts 6,006 lines per rank |
| `shutdown_truncates_filter_output` | Each line once, and status 0 | Each line once, status 1, and the filter named as the cause. The control still requires status 0 |
| `Wrapper.KilledProgramRestarts` with `; echo done` and `\| cat` | Status 0 | `; true` and `\| tee FILE` hide the status in the same way, and require 0. The new `KilledProgramRestartsUnverifiedIfItsWrapperHasWorkLeft` has the two scripts, and requires the result and status 1 |
| `HiddenExitOrCrashEndsTheJob`, `OnlyAKillRestartsAProgramThatHasFinalized` | Through `\| cat` | Through `\| tee FILE`, with the same assertions |
| The kill in `OnlyAKillRestartsAProgramThatHasFinalized` | Its `fork` made it start again in `main`, with status 0 | That fallback is unverified now, so the job passes `--restart phases`, with the same assertions |
| `test_another_processor_model_is_named_at_a_restore` | Under `env` | Without it, because the stub does not imitate the older processor. The assertions are the same |

## Reviewed by a model that did not write the change

From the diffs, the rows and the descriptions of the deleted scripts: accepted, with three new rows, which are exact.

| Row | Lost scenario |
|---|---|
| `python_in_path` | `unwrapped_python_script_runs_again` |
| `tee_with_background_command` | `background_command_blocks_filter_exit`. `unawaited_filters` has no `tee` |
| `tee_after_finalization` | `OnlyAKillRestartsAProgramThatHasFinalized` under `--restart auto` |

Two commands were exact, and the rule itself does not require their new outcome: `exec 2>&1; ./solver | tee FILE` is unverified, and a wrapper's descriptor from 900 loses the rank.
The manual states both, and neither is silent. Not checked: the bodies of the deleted tests of `wrapper_test.py`.
