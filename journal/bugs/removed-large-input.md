# A rank that removes a large input after reading it is lost in one crash

Finding: `removed_large_input_loses_rank`, by the tester of the fixes for reads and files (a model). It is open.

- **Symptom.** A rank reads 300 MiB, unlinks the file, and fails before its next commit. Its replay cannot open the file, and the job ends with 1.
- **Cause.** The reads beyond 256 MiB are logged as hashes, and the rank's own output destroys their bytes.
- **Fix.** None was tried. A checkpoint before that output would make the reads unnecessary.
