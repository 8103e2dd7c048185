# The independent check of the restart contract

A tester (a model) that wrote none of the rules tried to get a difference with status 0, and to find ordinary programs that are not
exact. It used the driver of [tests/contract](../../docs/design/contract-tests.md), so each case has an undisturbed job as its control.
The machine's load average was between 60 and 155 on 32 cores.

## Aimed cases

The cases came from reading each rule's code and manual. Most had one fault, a kill of rank 1's host in step 3.

| Cases | Subject |
|---|---|
| 106 commands | 38 ordinary wrappers; epilogues, background commands, forms of `tee`, descriptors and input pipes |
| 179 features in Python | 28 ordinary ones, with HDF5, NetCDF, SQLite, NumPy, `tempfile` and `system`; indirect uses of a host's disk; `TMPDIR`; common directories; process state |
| 21 features in C | 14 effects of a setup before a second start; partial lines, many lines, input, and output after finalizing; `fork` |

| Round | Code | Comparisons | Exact | Unverified | Refused | Status 0 with a difference | Hang | Invalid |
|---|---|---|---|---|---|---|---|---|
| 1 | The prototype, to 75e55631 | 607 | 287 | 208 | 63 | 37 | 5 | 7 |
| 2 | c851c498 to 9f871d03 | 362 | 176 | 142 | 19 | 14 | 0 | 11 |

The counts include repetitions of a case, also on its author's build. A comparison is invalid if its control failed: by a mistake in the case,
or because 360,000 printed lines exceeded the timeout of 30 s. With 36,000 lines those cases are exact.

| Rule | Status 0 with a difference | Now |
|---|---|---|
| W | A pipe or here-string as input, whose writer had exited before `tdm_init_worker` | The rank is lost |
| W | An orphaned background command: `( cmd & )`, `setsid -f`, and the same after `ulimit -x` | Unverified |
| W | A waiting parent with a writable shared mapping. The probe's copy wrote to it, even without a fault | Unverified |
| W | A script that grows while the program runs | **Remains**, as a precondition |
| W | A program that signals its wrapper only if `getppid` is unchanged | **Remains**. The manual says that the parent changes |
| L | A listing of `/tmp`; a second thread's or `sendfile`'s read of an open local file; the source of `link` | Unverified |
| L | `openat2`, `removexattr`, `mknodat`, `inotify_add_watch` and `execve` on a local path | Unverified |
| L | A rename from `/tmp` into `TMPDIR`; the modification time of a replayed file there | Exact |
| L | A common file that the rank has changed in its setup, through a mapping or through a hard link | Unverified |
| L | A common file that a subprocess, the wrapper or another rank has changed (6 cases) | **Remains**, as a precondition |
| L | A subprocess that reads the host's name | **Remains**, as a precondition |
| A | A shared mapping that `mprotect` makes writable; System V objects; a message queue; seals; `prctl` | The rank is lost |
| A | `/proc/self/cmdline`, `exe` or `comm`; the rank's host name | Exact |

No case of rules S and O gave such a difference once they were built. `fork` on another host hung in C and Python, and works now.

These ordinary cases were not exact at first, and are now: `./solver & wait $!`, `| tee FILE >/dev/null`, `exec > >(tee FILE)`, `timeout -k`,
`system` with `mkdir -p`, `gzip`, `mv` or `rm`, and a subdirectory of a local disk as a common directory. These are still not:

| Case | Outcome |
|---|---|
| `bash -lc './solver; exit $?'`, `\| tee FILE >COPY`, `\| tee $TMPDIR/FILE` that the program reads | Unverified |
| Equal inputs on each host's disk, without `--common-directory` | Unverified |
| `system` under `2>&1 \| tee FILE`, with a fault before the next commit | Unverified |
| A here-string or a pipe from the wrapper that is read after the restart | The rank is lost |
| `flock FILE ./solver` on a paused host | The successor waits for the end of the pause |

## Random combinations

| Code | Seeds | Result |
|---|---|---|
| The prototype | 1 to 100 | 6 repeated a line under `tidemark node` with status 0, which rule O has closed |
| c851c498 | 1 to 60 | All passed |
| 9f871d03 | 1 to 60, and 1000 to 1399 | 363 exact, 92 unverified and 4 refused pass. No difference with status 0. Seed 1194 fails: it is the case of `system` under `tee` above |

An earlier run of the seeds from 1000 reported repeated lines. Its driver had been updated during the run, looked for the stored output under a
new name, and so compared the nodes' copy. The same seeds pass with a matching driver. That run also led to
[two changes of the combinations](../test-changes/contract-combinations.md).

## Not covered

The hosts share one kernel, one network namespace and one FUSE mount. So no case had the caches of NFS clients, a power loss without closed connections,
a partition, or different installations. Rule D, snapshots, Slurm and containers have only their authors' tests. Files on the hosts' own disks are not compared.
