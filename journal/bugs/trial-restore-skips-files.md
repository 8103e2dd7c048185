# The trial restore checked no file of a program that rotates its restart files

A tester of stop and resume, a model, found it by reading.

- **Symptom.** With an open output missing, the resume rolled all files back, consumed that output's records, and then failed. Putting the output back no longer helped.
- **Cause.** The trial precedes the rollback, so it omitted all checks of files once any record restored a path.
- **Fix.** The trial gets the paths that the plan restores, and omits only the files at or below those.
- **Remaining.** An image with an input log still has no such checks, because the log may move its files.
- **Cost.** None measured.
- **Test.** `trial_restore_omits_only_the_restored_paths` in `tests/resume/refusal_test.py`.

**The fix refused a resume on the same hosts** (`trial_refuses_open_output_on_own_host`, by the tester of snapshots and files, a model). One node runs the trials of all ranks, so it
refused each output that was open on another host's own disk. A program that rotates no file had always been refused like that. The trial of a snapshot now omits the files of
other hosts; that of a move still checks them. The cost: if such a host has rebooted or is absent, its rank fails only after the rollback.

**That broke the rule that a refused resume changes nothing** (`resume_on_rebooted_host_fails_after_rollback`, by the lead developer's reading, and `resume_on_wrong_host_discards_undo_records`, by the tester of the operator's tools, both models). The coordinator now sends the
paths of its plan to all members in a `TrialRequest`, and each restores the images of the ranks that it is about to start. The exception for other hosts' files is deleted. The cost is one more
message with the manifest through the tree, and the trials run on all nodes at once. It was not timed. Snapshots on node-local disks still have no trial.
