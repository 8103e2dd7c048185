# A restart of all nodes began at step 0 if most had lost their markers

Findings: `k04_restart_without_markers`. Found by the tester of the known bugs, a model.

## Symptom

Three hosts crashed, and two returned with an empty home directory. The job started at step 0 with status 0,
although one marker remained.

## Cause

A marker is also what a failed node keeps when the job finishes without it, so the formation required markers
on half of the nodes. A node without a marker counted as having finished.

## Fix

A job that ends without some nodes leaves a `.finished` marker on the others. The formation refuses if there
is a marker of an unfinished job, unless more nodes have one of a finished job. A node with neither proves
nothing.

If no host keeps a file, a restart cannot be told from a first start without an external store. That case stays open as
`restart_after_loss_of_all_markers`.

## Cost

If a node dies while it is still a member and the job ends before its eviction, the next run of the same line
is refused once. A job that ends without some nodes leaves one small file per node until the same line runs
again.

## Test

The script, and `StandaloneNodes.OneMarkerRefusesARunUnlessItsJobHasFinished`.
