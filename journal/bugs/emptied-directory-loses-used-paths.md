# After the snapshot directory was emptied, every later snapshot failed

Finding: `emptied_snapshot_directory_fails_forever`, by the tester of the operator's tools (a model).

- **Symptom.** Each snapshot failed with `the list of a rank's files could not be written or read`.
- **Cause.** A rank appended only new paths to its list, and assumed that the list still existed.
- **Fix.** At its cut, and before each append, a rank writes the whole list again if the file is missing.
- **Cost.** Two lookups per rank and snapshot, and per barrier that follows the first use of a path.
- **Test.** The finding's script.
