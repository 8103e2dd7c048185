# A hung snapshot directory ended a job that changed no file

Findings: `hung_snapshot_directory_ends_job`, by the developer of the ownership records (a model), and `hung_snapshot_directory_stalls_reader`.

- **Symptom.** The directory hung after a snapshot. All ranks stood still after 3 s, and the job ended after `--unavailable-timeout`.
- **Causes.** The workers' lease ended with their node's ownership record. And a rank wrote the list of its files to the directory itself, at each barrier after a new path and at each cut.
- **Fix.** The record's lease applies to a node's workers once one of them is about to do what a rollback could undo: a change of a file after the first snapshot, or anything that marks the journal, such as a subprocess.
  That worker sets its timers to the lease before it goes on. It applies from the start to a worker with a wrapper, a child or restart code, and to one that replays after a failure.
  The list of files now travels with the cut, and the node's disk thread writes it.
- **Rejected.** A lease only during each change. A superseded job could then read its rolled-back output, and end with 0. A timeout through the worker's disk thread, whose abandoned call would also block its checkpoints.
- **Cost.** Each snapshot writes each rank's whole list, and its image has a copy. Barriers no longer write it. The list's name has changed, and only its own build reads it.
- **Remaining.** A rank that changes a file must wait, because neither its record nor a mark can be written. The workers of a node where the lease applies wait even between their changes.
- **Tests.** The findings. `first_change_needs_journal_lease` checks that the first change still waits for an expired lease.
