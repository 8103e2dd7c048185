# An interrupted publication was reported as a failed snapshot

**Symptom.** During a change of membership, 5 of about 285 jobs printed that a snapshot had failed with "No such file or directory".

**Cause.** The coordinator's disk thread was still publishing the manifest when the epoch ended. The other nodes found no manifest, repeated the
snapshot at a later barrier, and first removed the abandoned files, among them the temporary manifest. Its rename failed. No snapshot was lost.

**Fix.** An error of a publication whose epoch has ended is no outcome, because the next epoch repeats the snapshot and reports any lasting error.

**Test.** `SnapshotJob.PublicationThatAnEpochInterruptsIsRepeatedWithoutAnError` holds the rename, and printed that message without the fix.
