# A snapshot omitted a file behind a link that the job had redirected

Finding: `output_behind_changed_link_is_unchecked`, by the tester of the operator's tools (a model).

- **Symptom.** The job wrote `latest/frame` and redirected `latest` in each step. An earlier frame was removed while the job was stopped, and the resume had a wrong total with status 0.
- **Cause.** A rank listed the name that the program had passed, and the snapshot resolved its links as they were then.
- **Fix.** An open, a truncation, a rename and a link also list the file's own path, and a removal deletes both.
  That includes a file behind a link in `$TMPDIR`, which the first fix missed; the tester of the rollback (a model) found `input_behind_tmpdir_link_is_unchecked`.
- **Rejected.** Listing the source of a link, which may be another program's name.
- **Cost.** With `--snapshot-directory`, one `readlink` for each open, and about four calls for each of the others.
- **Tests.** The finding, and `link_source_makes_resume_unverified`, in which the rollback did not find such a file as the other name of a removed one.
