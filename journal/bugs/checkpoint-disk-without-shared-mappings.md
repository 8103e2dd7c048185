# A restore failed on a file system without shared mappings

Finding: `disk_without_shared_mappings_loses_rank`, by the tester of the operator's tools (a model).

- **Symptom.** With checkpoints or snapshots on FUSE with `direct_io`, a rank counted as protected, but one crash ended the job, and a stopped job could not resume.
- **Cause.** The restored process mapped its image and its log with `MAP_SHARED`, which fails there with `ENODEV`.
- **Fix.** It only reads them, so it uses `MAP_PRIVATE`.
- **Still open,** from reading: logged system calls of over 1/16 of the memory limit are copied to a writable mapping of a file, which must be shared to save memory.
- **Test.** The script.
