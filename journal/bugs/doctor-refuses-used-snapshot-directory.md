# `doctor` failed with a snapshot directory that had snapshots

A tester, a model, gave the lead. `tidemark doctor --snapshot-directory DIR` exited with 1 and asked for `--resume`, which it lacks.

**Cause.** Its trial job was refused like any new job in a used directory.

**Fix.** The trial job skips that check. It still requires a writable directory, and removes no file of another job.

**Test.** `Doctor.AcceptsAndKeepsTheSnapshotsOfAJobThatWillResume`.

**Cost.** `doctor` does not warn that a job without `--resume` will be refused.
