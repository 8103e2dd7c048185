# A resume skipped the newest snapshot if a node was absent

Findings: `resume_from_local_disks_with_late_spare`, `node_fails_before_resume_plan`. Found by the testers of
the operator's tools and of the open leads, both models.

## Symptom

A spare started 6 s late, or a node failed before the plan was made. The job reported its part as missing on
all hosts, and continued from the previous generation.

## Cause

`ResumePlanner` asked only the members of the epoch.

## Fix

A part that no member has is missing only if all nodes are members, or if the manifest says that all nodes
wrote to one directory. Otherwise the planner waits for a late node until `--start-timeout`, and then refuses.
After a node's failure it refuses at once.

## Cost

A snapshot of an earlier release does not say that its directory was shared. If one of its parts is lost and a
node is absent too, the operator must remove its manifest, which the message names.

## Test

Both scripts, and `LocalDisks.AbsentNodeCausesRefusalInsteadOfPreviousGeneration`.
