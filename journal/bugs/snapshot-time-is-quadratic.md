# The time of a snapshot is quadratic in the number of output files

Finding: `snapshot_time_is_quadratic_in_files`, by the tester of stress and limits (a model).

- **Symptom.** A snapshot takes 1.5 s after 30,000 small files, and the next one 14 s after 30,000 more.
- **Cause.** `StateReader::read_states` calls `JournalView::load_records` for each 256 files that the job
  has ever used. Each call lists, parses and sorts the whole undo directory.
- **Fix.** Only the first load lists the journal. Later ones follow each rank's head back to the records that were loaded. A head precedes its change,
  so a record without one has no effect yet.
- **Rejected.** Listing again only after a change, as the finding proposed. The ranks go on writing during a snapshot, so that stays quadratic.
- **Measured.** One run on a tmpfs of a busy machine: 1.2 and 2.3 s for 30,000 and 60,000 files, and 7.2 and 19.5 s for 300,000 and 600,000.
- **Tests.** `JournalView.LaterLoadReadsOnlyTheNewRecords`. The finding compares times, so CI does not run it.
