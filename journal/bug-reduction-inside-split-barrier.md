# A phase inside a split barrier read another barrier's reduction after a resume

Findings: `reduction_read_inside_split_barrier`. Found by the tester of the operator's tools, a model.

## Symptom

A resumed job computed 4951 instead of 4950, with status 0.

## Cause

Between the halves a rank reads the results of the previous barrier. A rank that starts again in `main` has
passed the barrier, and runs the same phases with its results. The barrier count differs in the same way.

## Fix

In a restartable rank with a position, `tdm_get_reduction` fails between the halves, in every run.
`tdm_get_barrier_count` has no status, so it makes the next commit fail.

## Cost

Such a program must copy the value to shared memory before the arrival, even if it never restarts. The wrong
answer is gone, but the bug stays open as a lost job.

## Test

The script, which expects the uninterrupted result, and `SplitBarrierPhases.ValuesOfThePreviousBarrierAreRefusedBetweenTheHalves`.

## Rejected

Serving the previous results after a restart is impossible: a restarted rank does not call
`tdm_complete_barrier`, so the library cannot tell where the halves end. Existing snapshots also lack those
results.

Refusing only a restarted rank needs a record that the program reads inside split barriers. The first such read follows the
arrival's commit, so a failure there would leave no record, and the wrong answer would be back.
