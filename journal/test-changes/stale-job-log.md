# A finding could read the log of its previous job

`start_job`, `start_attempt` and `start_launcher` truncated the log in the background process. A script that reuses a log,
and then waits for a line, could find the previous job's line first, and send its request to a job that had not started.
The three functions and `resume_puts_heap_block_on_one_node` now truncate the log before they return. No assertion, timeout or
workload has changed.

A model found this by reading; no CI run is known to have failed by it. With a delay of 0.5 s inserted before the background
command, `resumable_two_barrier_step_is_refused` and `failed_call_on_foreign_path_blocks_resume` each ended with
`NOT REACHED` before the change, and passed after it.

A second model, which did not write the change, read its four hunks. Each only empties a log before its job starts, so every script is as strict.
