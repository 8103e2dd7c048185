# Paths on another host

## Problem

A rank that restarts on another host sees that host's own disks. Release 0.2 recorded each change of a local path, and
emulated the failed host's files in `stat`, listings and `O_EXCL`. That took 1,900 lines, including a parser of shell
commands. Every writer that it missed gave a wrong result with status 0: seven known issues were of that kind, and each
fix added one more kind of writer.

## Decision

Each use of a path on another host is checked against four classes, and any other path marks the result as unverified.
The check needs no record of earlier changes, so no writer can be missed. `docs/reference/files.md` has the rule.

## What the first version got wrong

It was reviewed by reading. Each item now has a row in `tests/contract/rows/paths.py` or a test in `tests/restart_paths`.

| First version | Consequence | Now |
|---|---|---|
| Every file system outside a list of local ones was shared | vfat, squashfs and an unmounted NFS path passed | A list of shared types, which must hold on the first host too |
| All of `/opt`, `/usr` and Tidemark's prefix were installed, for reading and writing | A job in `/opt/model`, or a prefix of `$HOME`, passed | Permissions decide. Root has the list, for reading, outside the working directory |
| Ancestors of `TMPDIR` passed for every call | A listing of `/tmp` passed | Only for their status |
| A flag of the descriptor marked another host's copy | The next checkpoint cleared it, so a later read passed | Each descriptor's path is classified at its first use |
| A replay repeated each call whose source was in `TMPDIR` | A rename out of it published an old file again | The record states the effect, and a replay only removes the source |
| A mapping of a scratch file became a private copy | Later writes did not show | The rebuilt file is mapped |
| The scan opened and closed each scratch file | That released the program's record locks | They are taken again |

## Subprocesses

Marking every subprocess made `system("mkdir -p")` unverified, the most frequent false alarm.

| Option | Why not |
|---|---|
| A library in `LD_PRELOAD` | It misses static programs and a cleared environment, as the wrapper guard did |
| seccomp's user notification | A signal interrupts the notified call with `EINTR`, which `stat` never returns otherwise. A shell with a handler of `SIGCHLD` could take a file for absent. It also needs Linux 5.7 |
| `ptrace` from a thread of the rank | The program's `wait` would take the tracer's events |
| `ptrace` from the node | The node is outside the rank's container, and its event loop would run each stop |
| **`ptrace` from a process with `CLONE_VM` and no exit signal** | Chosen. It shares the classifier and its result with the rank, and `wait` does not see it |

The first four were rejected by reading, and not built. The tracer stops at every system call, so that an unknown one is
seen too, and exits at its first finding.

Three measurements in one job, as the user nobody, on emulated hosts of a busy 32-core virtual machine:

| Operation | First host | After a restart on another host |
|---|---|---|
| `stat` of an installed file, six directories deep | 5.7 to 7.0 µs | 87 to 95 µs |
| One `read` or `write` of a subprocess | 0.7 to 1.1 µs | 29 to 86 µs |
| `system("mkdir -p ...")` | 5.4 to 8.6 ms | 61 to 93 ms |

Neither cost was optimized, because only a moved rank pays it. A seccomp filter with `SECCOMP_RET_TRACE` would spare the calls
without a path, but they would fail with `ENOSYS` once the tracer has exited.

A rank that fails between a subprocess and its next commit was lost. The log now ends with a marker, up to which the
successor replays. It runs the subprocess again, and the result is unverified.

## Common directories

The declaration is trusted, with one exception: the rank keeps hashes of the local paths that it has changed. An append to
a log in a common directory is the likely mistake, and would otherwise lose the earlier lines with status 0.

The first record covered only the changed path itself. Each of these gave a wrong result with status 0, and has a test:

| Change on the earlier host | Now |
|---|---|
| A rename, removal or `chmod` of a directory | Every ancestor of a path is looked up. Only `mkdir` is exempt, on a host that has the directory |
| A changed file, whose directory the successor renames | Each change also marks its ancestors, which cannot be changed later |
| A new symbolic link, through which the successor replaces a file | A path that may be a link or a directory cannot be replaced |
| `fchmod` and the like; in the setup, the source of a rename, `truncate` and `chmod` | They are recorded |
| A change on the second host, before a return to the first | The check stays on. The log says so too, because the checkpoint may be older |

Three cases stay as they are. The alternatives were rejected by reading, and not built.

| Case | Alternative | Why not |
|---|---|---|
| A writable shared mapping counts as a change, as with `numpy.memmap`'s default mode | Compare the file's times after `munmap` | A store need not update them, as on tmpfs. Hashing would read a large input twice |
| A subprocess changes a common file: a precondition | Trace on the first host too, or mark each read after a subprocess | Every undisturbed job would pay 60 ms for each command, or `system("mkdir -p")` would be unverified |
| Code before `tdm_init_worker` does so through a function without a wrapper, or before `import tidemark`: a precondition | Scan the common directories for a recent `st_ctime` | The scan is unbounded, and takes an input that was just copied to each host for a change |

## An interrupted call

A successor infers from the file whether its last append, creation or removal has happened. The rank's own threads and
children stop the log before their calls, so they cannot mislead an exact restart. For any other writer, a crash before
the call and one after it leave the same state. Marking every crash inside such a call would make ordinary appends
unverified, since the two round trips of the call are most of its time. The manual states the precondition instead.
