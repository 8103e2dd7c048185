# The loss of one disk loses a snapshot on local disks

- Class: lost snapshot, with an error. Promise: B1; the manual states this limit.
- Trigger: three nodes write a snapshot to their own disks. The job stops, and one disk is lost.
- Expected: the job resumes. Actual: "has no complete snapshot".
- Cause: only one node writes each part; see journal/decisions/snapshot-local-disks.md.
- Found by: reading, and shown by the auditor of the known issues (both models).
- Fix: the next node stores a copy of each part; see journal/decisions/process-snapshots.md.
- Test: `snapshot_lost_with_one_local_disk`.
