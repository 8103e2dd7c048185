# The launcher took one node's old result for the job's

Findings: `suspend_after_one_node_ended`, `launcher_cut_off_after_one_node_ended`,
`node_signal_sets_later_exit_status`. Found by the testers of the operator's tools and of the leads, both
models.

## Symptom

After one node had ended by `SIGHUP` and the job had recovered, Ctrl-Z or a network outage of the launcher
killed the job. A job that was lost later exited with 129 or 143 instead of 1.

## Cause

`JobOutcome` kept every failure for ever, and took a failure together with no active node for the job's end.
Suspended and unreachable nodes are not active.

## Fix

A result says whether it is the job's. That of a node which was signalled, timed out in an outage, or was no
member is not. Such a failure ends the job only if no other node is active when it arrives, and sets the exit
status only if that node is the last to end.

## Cost

None. A member that fails the job but can tell neither the store nor its peers still counts as the job's result.

## Test

The three scripts.
