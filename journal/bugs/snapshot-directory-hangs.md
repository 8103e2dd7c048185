# A hung snapshot directory kept a finished job from exiting

Findings: `snapshot_directory_hangs`. Found by the tester of the open leads, a model.

## Symptom

A write to the directory blocked. The program finished, and the job neither exited nor said why.

## Cause

The snapshot service joined its disk thread without a timeout, at the end of the job and after an eviction.

## Fix

Disk tasks own all that they access, so `DiskThread` can detach its thread after 10 s, with a warning. A thread
inside a FUSE request even outlasts `SIGKILL`, so the launcher also stops waiting for such a node. The process of
`tidemark node` then still ends only when the kernel lets it.

## Cost

A part whose `fsync` takes longer at the job's end stays in the directory until the next job's first snapshot.

## Test

The script, on a FUSE file system.

A directory that stays hung has [its own entry](hung-snapshot-directory-ends-job.md).
