# Another host's copy replaces an input that has changed

Findings: `changed_setup_input_is_replaced`, and the open `changed_local_input_is_replaced`. The author of the comparison by hash predicted it, and the tester of that
fix showed it (both models).

- **Symptom.** Another process overwrote a rank's open input on its host's own disk, and the node crashed. The rank read the old
  contents from the next host's copy, and the job ended with status 0. Before the comparison by hash, that rank was lost.
- **Cause.** The restore compares the copy with the file as of the `open` or the last checkpoint. For an input that is older than the
  program, it has always done so.
- **Fix of the regression.** The comparison by hash (e11a4d7) is undone. The change can directly precede the crash, so no record of the
  rank can have it. A rank is again lost if it has an input open that was copied after the program's start.
- **Cost.** That reopens `equal_local_input_loses_rank`; see [that bug](written-local-file-taken-for-input.md).
- **Still open.** An input that is older than the program, as in 0.2.0. Only refusing every copy excludes that, which loses each rank
  that has an installed data file open.
