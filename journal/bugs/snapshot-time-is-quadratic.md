# The time of a snapshot is quadratic in the number of output files

Finding: `snapshot_time_is_quadratic_in_files`, by the tester of stress and limits (a model). It is open.

- **Symptom.** A snapshot takes 1.5 s after 30,000 small files, and the next one 14 s after 30,000 more.
- **Cause, from reading.** `StateReader::read_states` calls `JournalView::load_records` for each 256 files that the job
  has ever used. Each call lists, parses and sorts the whole undo directory.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
