# Many locked files make a restart or a resume unverified

Findings: `many_locked_files_make_restart_unverified` and `many_locked_files_make_resume_unverified`, by the tester of
stress and limits (a model). It is open.

- **Symptom.** Each rank writes its own files under `flock`. After 12,500 files per node a crash, and after 128 per rank
  a resume, ends with 1 and a message about a common directory that the job lacks.
- **Cause, from reading.** The keys of locks are never removed. They overflow the node's `PathUseTable` or the bound of
  `summarize_path_uses`, which then record `kAnyPathKey`. `record_restored_lock` always inserts a write of that key.
- **Fix.** None was tried. Each finding's `FINDING.md` has a proposal.
