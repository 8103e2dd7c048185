# With slow logins, one unusable host ended the job

Findings: `slow_logins_and_one_unusable_host`. Found by the tester of the operator's tools, a model.

## Symptom

One node failed at its start, and the launcher killed the ssh clients of the three others, which were still logging in.

## Cause

The failure of one node ends the job if no other is active, and a host that has been silent for 5 s counts as inactive.

## Fix

Through ssh, the launcher repeats that check until a node is active or `--start-timeout` has passed since the launch.

## Cost

If the other logins hang, the launcher ends after `--start-timeout` instead of at once.

## Test

The script.
