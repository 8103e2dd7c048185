# Leads about the rollback that no script shows yet

The tester of stop and resume, a model, found the first by reading.

- If a user deletes a scratch directory that the job has changed, only an unverified resume remains. The plan cannot tell that from a directory that was moved with the job's later changes.
- Without a launcher, a resumed rank hung with "its first checkpoint is not complete" at an incomplete output line, on 98936ca6 and on 993b4b5b. The same trigger passed 8 stops on 5ae1c2e9. The fix is not identified.

`tests/resume/random_campaign.py` has run 44 seeds from 0a896ca5 on, none on NFS, at load averages of 150 to 220. Of those, 20 were exact, 14 unverified after an outside change, and 10 exceeded
a timeout. None lost a foreign byte or gave a wrong file or line. The 8 timeouts that were inspected had jobs that still advanced. The script's snapshot intervals were then lengthened, and its final
timeout made one per step; those 10 seeds have not been repeated.

A model read these further leads, and ran nothing for them:

- A snapshot's image does not stay in `ReplayService::offers_`. `NodeRuntime::send_reply` withdraws it with the acknowledgement of its `CheckpointRequest`.
- The 2 KB that each restore leaks are the previous `UndoJournal`, which `configure_undo_journal` keeps because a suspended thread may refer to it.
  The `KeptDirectories` are kept likewise. A thread can be suspended after it has loaded the pointer and before it locks the mutex, so a free mutex does not show that the object is unused. No fix was built.
- The rollback's plan ignores `.fuse_hidden` names, but `is_unlinked_nfs_path` knows only `.nfs` ones. No script shows a resume that this makes unverified.
