# A failure restarted the snapshot interval

Findings: `failure_restarts_snapshot_interval`. Found by the tester of the open leads, a model.

## Symptom

With an interval of 20 s and a failure after 17 s, the next snapshot came after 37 s.

## Cause

A new epoch restarted the timer if the node had written any part in the previous one.

## Fix

It restarts the timer only if a part was in progress. A coordinator whose timer has expired requests a
snapshot in each new epoch, also if it was the coordinator before.

## Test

The script.
