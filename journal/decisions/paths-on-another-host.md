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

One case stays as it is. The alternative was rejected by reading, and not built.

| Case | Alternative | Why not |
|---|---|---|
| A writable shared mapping counts as a change, as with `numpy.memmap`'s default mode | Compare the file's times after `munmap` | A store need not update them, as on tmpfs. Hashing would read a large input twice |

## Changes by other processes

A subprocess, a wrapper, another rank or code before `import tidemark` changed a common file on one host. The restarted rank read
the other host's copy, and the job exited with 0. That had been a precondition. The evidence must leave a host before it fails, and the change may also
follow the restart, on a third host.

| Option | Outcome |
|---|---|
| Trace subprocesses on the first host too | Not built. Each command would take 60 ms, and wrappers and other ranks remain |
| Mark each read after any subprocess or wrapper | Not built. `mkdir -p`, scripts and Python would be unverified |
| Each rank scans for a recent `st_ctime` before its commits | Not built. The scan is unbounded, and misses what another rank changes after this rank's last commit |
| Compare digests of the files that a moved rank opens | Not built. The failed host cannot answer, so each host would have to hash every file in advance, and again after each change |
| One flag per directory | Not built. Outputs beside the inputs would make every restart unverified |
| **Each node watches with inotify, and the barrier's tree looks for conflicts** | Chosen |

The node reads its events before each request of a worker, and appends them to the records of its ranks. So the backups have each change before any
commit that follows it. Ranks enter their own uses in a table in the node's memory, which needs no message from a signal handler or from the tracer.
Each tree node forwards a use once per epoch, and at most two per key and kind, so a job that changes no new path sends nothing.
The order of a change and a use does not matter, which makes the rule independent of the failure's time.

- A rank tests that its output is absent, and then creates it. A change therefore conflicts only with dependencies on *other* nodes. On its own node, the
  rank looks into the table at the time of its call.
- A moved rank can also disturb the ranks of its new host. Every rank therefore records the common paths that it uses, at the cost of one path walk per call.
- The first version missed a subprocess that writes through `O_RDWR`, because such an open is no change. An independent test found it. The tracer now records each write.
- The loss: a job that copies the same input to each host *while it runs* is now unverified (`copied_common_input`). Digests of the changed files could recover it.

What stays a precondition:

| Case | Why |
|---|---|
| Another process stores into a mapping, or uses a hard link from outside | The kernel sends no event. A closed file is still detected if its `st_ctime` has changed |
| A subprocess or wrapper of a rank that never moved reads what a moved rank has written | `stat` has no event, and inotify does not name the reader. Only `ptrace` of every healthy job would see it |
| A directory exists on the new host, and did not on the old one | Requiring the opposite needs the old host's complete state. `mkdir -p` on each host must stay exact |

## Outputs that stay behind

The four classes concern only the paths that a rank uses on its new host. A closed output on the failed host was lost with status 0.

| Option | Outcome |
|---|---|
| Store local outputs in checkpoints, and write them on the new host | Not built. Outputs have no bound, each checkpoint would carry all of them, and one could replace another rank's file of the same name |
| Report every rank that `find_host_dependency` keeps from moving | Not built. A read, a removed file or `system("mkdir -p")` would be unverified |
| Exempt common directories, whose manual said that outputs stay behind | Rejected. A cluster without a shared file system has all of its outputs there, so this is the likeliest loss |
| Drop a path that is absent at a checkpoint | Rejected. After `system("gzip FILE")` the loss would be silent again. Only the setup's paths are dropped that way, because its removals are not all observed |
| **A table of the paths that the rank has written and not removed** | Chosen |

A rank that replaces one restart file in a common directory in each step must stay exact, so such a path counts only at the exit.

## An interrupted call

A successor infers from the file whether its last append, creation or removal has happened. The rank's own threads and
children stop the log before their calls, so they cannot mislead an exact restart. For any other writer, a crash before
the call and one after it leave the same state. Marking every crash inside such a call would make ordinary appends
unverified, since the two round trips of the call are most of its time. The manual states the precondition instead.
