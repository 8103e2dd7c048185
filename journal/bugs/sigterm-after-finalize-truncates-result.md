# A shutdown after `tdm_finalize_worker` truncates the result

Findings: `sigterm_after_finalize_truncates_result`. Found by the tester of the operator's tools, a model.

## Symptom

Rank 0 writes its result after finalizing, its handler of `SIGTERM` exits with 0, and its machine shuts down. The job
exits with 0 and a truncated file. `SIGTERM` to the node's process group did so in 4 of 7 runs, and so did `SIGTERM` to
the launcher.

## Cause

`send_exit_notice` reports an exit after `SIGTERM` as a kill only in `Phase::running`, and
`WorkerSupervisor::report_exit` accepts a finalized worker's status 0 even in the grace period.

## Fix

None yet.

## Test

The script.
