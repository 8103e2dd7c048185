# Another host's copy replaces an input that has changed

Finding: `changed_local_input_is_replaced`, which is open. The author of the comparison by hash predicted it, and the tester of that
fix showed it (both models).

- **Symptom.** Another process overwrote a rank's open input on its host's own disk, and the node crashed. The rank read the old
  contents from the next host's copy, and the job ended with status 0. Before the comparison by hash, that rank was lost.
- **Cause.** The restore compares the copy with the file as of the `open` or the last checkpoint. For an input that is older than the
  program, it has always done so.
- **Why it is open.** The change can directly precede the crash, so no record of the rank can have it. Only refusing every copy
  excludes it, which loses each job with a constant copied input; see [that bug](bug-written-local-file-taken-for-input.md).
- **What is noticed.** For an input that the rank's setup had written, the tester also changed it through a second descriptor, a thread,
  a command and a script of the rank, and combined its writes with `rename` and `unlink`. None gave a wrong result.
