# The table of local files lost ranks that needed no lost contents

Found by the tester (a model) of the fix in bug-local-changes-not-tracked.md. Each case needs a restart on another host.

| Symptom | Cause | Fix |
|---|---|---|
| Fortran's `open` lost the rank after `mkdir -p` or `rm -f` in a subprocess | Each word of a command outdated the files at or below it, and libgfortran calls `stat` first | A single `mkdir` names no file, and a single `rm -f` or `rm -rf` removes its operands |
| A listing with over about 800 lost files lost the rank | All entries had to fit in one buffer | The next `getdents64` continues it |
| Reading a thread's file lost the rank, although the new host had an equal one | It had no hash | The next checkpoint hashes such a file of up to 4 MiB |
| `tell` after an append returned the substitute's offset, with exit status 0 | Only `SEEK_END` was translated | `SEEK_CUR` at the end of an appended file is too |

- **Cost, not measured.** One read of each small local file that a thread has written.
- **Rejected.** A substitute for a writable `open` without `O_CREAT`. It keeps a Fortran rank that appends with `status='old'`, but replaces a reported
  loss by a file with zeros for the earlier data.
- **Tests.** `fortran_open_of_lost_file` and `unneeded_local_file_loses_rank`.

## A file that another process has removed

`stat` answered from the table, with status 0, although a script or another process had removed the file. No record can have a removal that directly
precedes the crash. Undoing the table would silently report every lost file as absent, which is wrong more often.

- **Fix.** After `stat`, `access` or a probing `open` of a lost file, the next commit loses the rank, unless it has written, renamed or removed that file.
- **Cost.** A correct rank that only examines its local file is lost. Two such jobs moved to `optional_local_cache_loses_rank`. Outputs before that commit
  can show the wrong answer, and the job then fails.
- **Rejected.** Failing at the `stat` loses each Fortran or netCDF rank that replaces a local file. Failing after a listing loses each Python rank that
  imports a module late, if its script's directory has a lost file. Both continued in 0.2.0.
- **Test.** `stat_reports_removed_local_file`.

## Still open

- `removed_local_file_exists_on_other_host`, a silent wrong answer, for the two rejected cases. From reading, it also remains if no commit follows
  the `stat`: after `tdm_finalize_worker`, or with a second failure before that commit.
- `optional_local_cache_loses_rank`. A program that accumulates a total makes the same calls as one that reads a cache. Logging the contents of small
  files would repeat bug-changed-local-input.md. Only `__pycache__` is now omitted from the table; `compound_removal_loses_rank` tests that. No fix was tried for `chmod`.
- `fortran_delete_loses_rank`, found by the tester of the last fix (a model). It fails before that fix too. No fix was tried.

That tester measured the cost of the check after `stat`. Seven correct solvers finished before it, and are now lost: two with a marker file, one that
sorts its outputs by time, one with `glob` and `GLOB_MARK`, one that finds the next free name with `INQUIRE`, and two that call `Path.resolve` or `INQUIRE`
one barrier before they replace the file. The check stays, because its removal would make a reported failure silent again.
