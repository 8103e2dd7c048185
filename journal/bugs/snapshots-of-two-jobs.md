# A second job removed or continued another job's snapshot

Findings: `k09_other_job_removes_generation`. Found by the tester of the known bugs, a model.

## Symptom

Two jobs used one path on a common host's disk. The second deleted the first one's part there. A resume on the
disks of both continued the other job's memory with status 0.

## Cause

Only the coordinator checked its directory for another job, and the other hosts removed all files of lower
barriers. Nothing in a manifest related a resumed job to the one that it continued.

## Fix

Every host that has a part checks its directory before and after it publishes the manifest, and the
coordinator confirms the snapshot only after all have answered. Only then is anything removed.

A manifest has the optional key `lineage_id`, which a resume passes on. `--resume` and `export` refuse a
directory with two values. Manifests without the key count as one lineage, because those of a job and of its
continuation cannot be told from those of two jobs.

## Cost

On local disks a snapshot is confirmed one round trip and one manifest write later. Each protocol message of a
resumed job grows by 16 bytes.

## Test

The finding's script, and `LocalDisks.DisksOfTwoJobsAreRefused`.
