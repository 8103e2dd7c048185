# The workers' start timeout ended healthy jobs

Findings: `long_setup_fails_only_after_crash`, `suspend_before_init_ends_job`. Found by the tester of the operator's tools, a model.

## Symptom

A job whose ranks all spent longer than `--start-timeout` in a wrapper ran until its first crash, which ended it. A job that was
suspended during one rank's setup ended when it continued.

## Cause

The timeout applied once any worker had initialized, so equally slow ranks passed it only at their first start. It compared
clock times, which include a suspension.

## Fix

A node counts its workers' time in ticks. The nodes pass on the longest setup of a first start with the workers' modes, so
spares know it too. A start, and a replay until its first progress, get four times that beyond `--start-timeout`.

## Cost

One more field in the header of membership messages. A rank that hangs in its setup is detected later.

## Test

Both scripts, and `ReplayWatchdog.AllowsForTheSetupOnlyBeforeTheFirstProgress`.
