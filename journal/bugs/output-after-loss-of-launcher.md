# After the loss of the launcher, output and the result were discarded

Findings: `k13_launcher_lost_output_discarded`. Found by the tester of the known bugs, a model.

## Symptom

Without `--run-directory`, a job finished and no file had its output. With one, the output of the first 5 s
after the loss was missing from the log.

## Cause

The agent's log needed a run directory, and received only events that arrived after the silence timeout.

## Fix

The log defaults to `~/.local/state/tidemark/JOB_ID`, and begins with the unacknowledged output and the result.
A launcher that returns is told the log's path and its errors.

## Cost

Such a log remains until the user deletes it.

## Test

The script, and `RunningSshJob.LogHasTheOutputFromBeforeTheSilenceTimeout`.
