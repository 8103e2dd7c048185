# A rank is lost after the file system of its open output was mounted again

- Class: lost job. Promises: R1, R7.
- Trigger: the file system of an open output fails, and is detached and mounted again. After a checkpoint, the node crashes.
- Expected: the job continues, as it does without the crash. Actual: "the open file /errors.log cannot be opened again".
- Cause: the checkpoint has the path that `/proc` reports, which lacks the detached mount point.
- Found by: reading, and shown by the auditor of the known issues (both models).
- Fix: none was attempted.
- Test: `remounted_output_loses_rank`, in the state `open`.
