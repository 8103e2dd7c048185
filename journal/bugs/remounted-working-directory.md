# After a remount of the working directory, no checkpoint could be restored

Finding: `working_directory_remounted`, by the tester of the operator's tools (a model).

- **Symptom.** After `umount --lazy` and a new mount, all ranks counted as protected, but one crash ended the job.
- **Cause.** In a detached mount, the kernel's path lacks the mount point, and each checkpoint saved that path.
- **Fix.** A checkpoint keeps the previous location while `getcwd` reports the directory as unreachable. A rank that has changed its
  directory since that location is reported as unprotected.
- **Test.** The finding's script, which now waits for two checkpoints instead of 8 s.
