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

## Still open

Both scripts pass before that fix, which reported every lost file as absent. Undoing it would restore that wrong answer for each file that still exists.

- `removed_local_file_exists_on_other_host`, a silent wrong answer. Nothing records another process's change on the failed host, and a script's `rm` of an
  absent file leaves no trace. Refusing `stat` after each subprocess would lose every Fortran rank that runs a command and then replaces a local file. No fix was tried.
- `optional_local_cache_loses_rank`. A program that accumulates a total makes the same calls as one that reads a cache. No fix was tried for `chmod`.
