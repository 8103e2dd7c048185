# A superseded job published a snapshot

Finding: `superseded_job_publishes_snapshot`. Found by the tester of the operator's tools (a model).

**Symptom.** A job was paused while it computed a snapshot's checksums. It woke after its successor's rollback and wrote the manifest. Every snapshot of the successor then failed.

**Cause.** Only the workers had a lease. The coordinator's disk thread published and removed generations without one.

**Fix.** Both go through a `StagingDirectory`, which a successor removes after it has marked the job as superseded. A check alone would leave a window before the rename. Renaming
the directory would not do either, because an NFS client keeps its handle.

**Cost.** One `mkdir` and `rmdir` for each publication and each cleanup, and one rename for each removed file.

**Test.** The script, and `SnapshotStorage.SupersededJobNeitherPublishesNorRemoves`.
