# A signal to the launcher discards the queued output of a finished job

Findings: `signal_discards_queued_output`. Found by the tester of the operator's tools, a model.

## Symptom

The reader of the launcher's output is slow, the job has finished, and the launcher gets `SIGTERM`. It exits with 0
after 10 s, having written 57 of 300 lines.

## Cause

`JobSupervisor::wait_for_output` gives up at the abort time, but the exit status does not depend on what is still
queued.

## Fix

None yet.

## Test

The script.
