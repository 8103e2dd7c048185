# Tests changed by the allow list and by SIGTERM as a kill

The decisions on [SIGTERM](../decisions/sigterm-is-a-kill.md), [process state](../decisions/process-state-allow-list.md) and [clocks](../decisions/coarse-clocks.md) have the reasons.
The new verdict is that of the unchanged script, before its deletion. The rows are in `tests/contract/rows/process_state.py`, and compare all files and lines with an undisturbed job.

| Deleted finding | Old verdict | New verdict | Replacing row or test |
|---|---|---|---|
| `sigterm_effect_outlives_worker`, `sigterm_handler_in_barrier_changes_file`, `sigterm_undo_removes_equal_bytes` | Open | Passes | `sigterm_handler`, `sigterm_flag` |
| `sigterm_handler_on_thread_loses_rank` | Open | Passes | `sigterm_on_thread` |
| `sigterm_exit_truncates_file`, `sigterm_handler_hides_clock_readings`, `k15_sigterm_flag_in_commit_checkpoint` | Fixed | Passes | `sigterm_handler`, `sigterm_flag` |
| `sigwait_after_finalize_truncates_result` | Fixed | Passes | `sigterm_by_sigwait`, `sigterm_by_sigwait_phases` |
| `sigterm_handler_prints_and_exits` (open), `sigterm_handler_message_appears_once`, `sigterm_inside_logged_call`, `sigterm_exit_calls_are_skipped` | The handler's message must appear | Status 0 and the right result, without that message | `sigterm_handler` forbids it. `MachineShutdown.IsTheLossOfOneMachine` now forbids the handler's file |
| `sigterm_exit_leaves_new_file` | Open: the handler's file must remain | The file is never created | `sigterm_handler` |
| `sigterm_undo_detects_other_writer` (fixed), `sigterm_undo_after_unrelated_write` (open) | They wait for the handler's flush | The trigger no longer exists | `sigterm_handler` |
| `sigterm_flag_before_event`, `sigterm_restart_after_write_run` | The ranks must stop by agreement after one worker's signal | The job runs to its end | `sigterm_flag`. `Signals.WorkersCloseTheirFilesWhenEveryNodeGetsSigterm` has the stop of a job |
| `finished_rank_with_sigterm_is_lost` | Open | Refused | `sigterm_from_child` |
| `restart_resets_memory_attributes` | Open | Passes | `allowed_calls`, `allowed_calls_before_init` |
| `restart_loses_timer_overruns` | Open | Passes | `timer_overruns` |
| `restrictive_seccomp_filter_loses_rank` | Open: lost, although protected | Refused | `restrictive_seccomp_filter` |

`timed_acquires_exceed_call_log` is unchanged, and now fixed.

## The flaky `signal_during_replay_of_outputs`

The script was wrong, and no fault of the product was found: 90 jobs with the signal at a random time of the replay all passed. It killed node 1, and signalled the one process that was new afterwards.
A node that the machine stalls is evicted, and its rank moves. Node 1 then has no worker, or two processes are new, and the script ends with "no replay". A pause of 4 s reproduced that in two of three jobs, one for each node.

The script now kills the node that has rank 1. The successor names itself in its second part, and waits there for the signal. The workload, the timeouts and the assertions are unchanged.
It is stricter, because the old signal could arrive after the replay.

`absent_open_file_is_named_and_not_created` accepts only one message again, because the check of output sizes, which gave the other, is deleted.

## Reviewed by a model that did not write the change

From the diffs, the rows and the descriptions of the deleted scripts: accepted. `signal_during_replay_of_outputs` is stricter.
No row sent `SIGTERM` to a rank inside a barrier, as two deleted scripts did. `sigterm_in_barrier` does, and is exact.

Still without a row: `SIGTERM` during a blocking logged call such as `flock`, and a seccomp filter that denies `clone`. Only the new row was run.
