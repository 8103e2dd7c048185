# One missing output made every later resume unverified

A tester of stop and resume, a model, found it by reading.

- **Symptom.** The user saw the warning, ended the job, put the file back and resumed again. That job was unverified too, and called the file missing.
- **Cause.** The comparison with the snapshot's checksums wrote the same permanent mark as a change without an undo record.
- **Fix.** It writes a mark of its own, which the next rollback removes before it compares all files again.
- **Remaining.** If the job had changed the missing file after the snapshot, the first resume has consumed its records, and later ones are rightly unverified.
- **Cost.** None.
- **Test.** `missing_output_is_exact_once_it_is_back` in `tests/resume/changed_files_test.py`.
