# Wrappers run once

**Problem.** A restart ran the job's command again, under a preloaded guard that hid truncations, renames and removals, and compared a
repeated filter's text without its digits. That took about 2,600 lines, and seven known issues still lost or repeated data. Each fix added
a heuristic, and the next test found its boundary.

**Decision.** A stub restores the image, and the node decides at `tdm_init_worker` whether that omits work. See
[wrappers.md](../../docs/reference/wrappers.md).

## Options for a wrapper that waits

| Option | Result |
|---|---|
| Run it again under a guard | The earlier design. Static programs, other ranks' files and second restarts escaped it |
| Require `exec` | Closed, but `timeout` and most scripts would be unverified |
| Parse the script | It cannot follow `source`, functions or traps, and covers one shell |
| Fork it with `ptrace`, and run the copy without effects | Chosen. It accepts bash, dash, `timeout` and `flock` without knowing any of them |
| Keep it traced, and kill it before it sees its program die | Not built. It would make failure branches exact, but each signal and job-control stop of the wrapper would pass through the node |

## What the first version missed

It probed only the exit status 0, on the node's event loop. Reading it against the contract showed these cases, which now have rows.

| Case | Effect | Now |
|---|---|---|
| `./solver \|\| rm log`, and a kill of the program alone | The branch ran, and the restored rank gave status 0 | Further copies get the statuses of a kill, of a lost node and of `SIGTERM` |
| A shell's `Killed` in a redirected log | A difference with status 0 | It marks the result only if that shell has outlived its program, so a host's crash stays exact |
| `exec -a "$0" ./solver` | Equal arguments counted as no wrapper, so the script ran again | The node compares the executables |
| `read -u 3 status` after the program | The copy read the file as it was at the start | Only a descriptor with `O_CLOEXEC` counts as the script |
| `exec 2>&1; ./solver \| tee log` | The successor wrote both streams to the log | Unverified |
| `(monitor &)` | Only siblings were found | The hard `RLIMIT_LOCKS` marks the command; the soft one already marked the program's children |
| `exec > >(sort \| gzip >log)` | Only the first filter was awaited | The filters are the closure over pipes and children |
| A subprocess reads a wrapper's pipe after a restart | It saw the end of the input | The successor's input is a pipe with one byte, whose consumption marks the result |
| A wrapper was killed during the probe | `waitpid` took its status, which then read as 0 | The tracer waits with `WNOWAIT` |
| `while :; do :; done` after the program; a hung file system under `tee` | The node's event loop blocked | The copy has `RLIMIT_CPU`, and the search and all file operations run on other threads |

The probe itself stays on the event loop, because any thread's `waitpid` for the node's child would consume its trace stops.

## Containers

Apptainer from conda-forge, with `--userns` and a sandbox directory, restored a rank exactly through the derived prefix after a node kill.
Its setuid and root modes, SIF images and Singularity are untested: the test machine lacks a capability that the root mode requests.
The rows use `unshare` behind the same command line.

## `tee`

A checkpoint waits until `tee` sleeps in `read`, syncs the file, and stores its identity and offset. A thread of the successor's node
continues with `pwrite`, so a replay and a paused predecessor write the same bytes to the same offsets.

`tee` keeps a file open after a write error, and only prints a message. It writes each byte twice, so `wchar` in `/proc/PID/io` shows
the error. Comparing the offset with the node's stream would miss an error before `tdm_init_worker`.

`tee -a` stays unverified. An append is not idempotent: a paused predecessor would add its pipe's contents later, and equal lines of
other ranks cannot be told from the rank's own.
