# A rank that removes a large input after reading it is lost in one crash

Finding: `removed_large_input_loses_rank`, by the tester of the fixes for reads and files (a model).

- **Symptom.** A rank reads 300 MiB, unlinks the file, and fails before its next commit. Its replay cannot open the file, and the job ends with 1.
- **Cause.** The reads beyond 256 MiB are logged as hashes, and the rank's own output destroys their bytes.
- **Fix.** An [interval checkpoint](../decisions/interval-checkpoints.md) precedes an output that writes, truncates, renames, replaces or removes a file with hashed reads, and
  a command of `system`. No replay then repeats those reads. Other outputs take none, as before.
- **Cost.** That checkpoint, within the time budget of all interval checkpoints, and one `stat` for each output of an interval that has hashed reads.
- **Test.** The finding's script, now with `unlink`, `O_TRUNC`, `rename` and `pwrite`.
- **Still open.** `removed_input_of_large_interval_loses_rank`: a rank that has read the file into a region has over 256 MiB of changed pages, and gets no such checkpoint. The first
  version of that script passed, because its file had only zeros. Logging the bytes before the removal would be unbounded, which the hashes exist to avoid.
