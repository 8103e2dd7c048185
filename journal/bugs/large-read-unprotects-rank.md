# Reading over 4 GiB in one interval unprotects the rank

Finding: `large_read_unprotects_rank`, by the tester of the core (a model). The tester of stress and limits (a model) found the same for input files, from reading.

- **Symptom.** Rank 0 reads the whole grid between two commits, or more than 256 MiB of files, and is reported as unprotected. Killing it then ends the
  job with 1. A replay also had all logged file contents in private memory.
- **Cause.** First reads of pages and all reads of files were always logged. `Checkpoints::add_inputs` removed the protection at four times
  `max_input_log_bytes`, and the call log when its buffer was full.
- **Fix.** The log omits the rest of a scan, and has only hashes of the later reads of files. A commit checkpoint ends either interval. Large records of
  a replay are in a file. [large-reads.md](../decisions/large-reads.md) has the options and the costs.
- **Tests.** `grid_scan_fills_input_log`, `large_input_file_loses_rank`, `LargeReadTest` and `PageLogPolicy`. The first finding needs 9 GiB, and runs on request.
