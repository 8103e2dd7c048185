# A crash exhausts the survivors' open files

Finding: `crash_exhausts_open_files`, by the tester of stress and limits (a model). It is open.

- **Symptom.** Under `ulimit -n 1024`, three nodes with 48 workers each run until one crashes. The survivors then fail
  with "Too many open files".
- **Cause.** A node holds about 14 descriptors per worker, and takes over half as many workers again. The checks at the
  start and in `doctor` count only the launcher's descriptors.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
