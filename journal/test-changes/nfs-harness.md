# One harness for the NFS findings, and two smaller changes

The tester of those fixes, a model that had not written the changes, checked the first five. The tester of memory and compilers, also a model, checked the last.

| Test | Change | Verdict |
|---|---|---|
| `nfs_restart_misses_own_file` | The common harness: an unprivileged user under root squash, with the same cache times | As strict, but it showed the bug of 98936ca6 in only 2 of 3 runs, and the original in 1 of 2 |
| `nfs_resume_reads_rolled_back_file`, `nfs_snapshot_keeps_replaced_file_readable`, `nfs_unlinked_file_outlasts_crash` | The same | As strict. Each shows its bug on 98936ca6 |
| `Subprocess.IsolatedChildInheritsOnlyWhatIsNamed` | It records its descriptor as inheritable | As strict, by reading |
| `doctor_misses_unprotected_ranks` | A read-only checkpoint directory replaces FUSE, on which ranks are now protected | The old trigger was obsolete. The checks are the same |

The second tester also accepted [the Fortran findings](fortran-copies.md), [the long double trap](long-double-trap.md), and the changed lines of `page_protection_test.cpp` and `check_tarball.sh`.

The tester of the late fixes, a model that had written none of them, found these to be no weaker: [the resumed copy](resumed-copy-kills.md), [the stop during a replay](stop-during-replay-waits-for-conditions.md),
[the lost output](lost-output-waits-for-its-step.md), [the requeue](requeue-without-pending-state.md), and the removal of `RevokedHolderIsSuperseded` with the function that it tested.
