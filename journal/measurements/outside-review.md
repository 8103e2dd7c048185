# Outside review

A review by a model that had written none of the code: fuzzing, the code against the documentation of
what it uses, the defaults, and the structure. Faults under load are in [fault-check](fault-check.md).

## Fuzzing

`tests/fuzz/targets` has 13 targets. Each checks a property besides the absence of a crash: a decoded
message encodes and decodes to the same value; a diff gives the same pages with every instruction set
and after conversion; frames do not depend on the division into reads; no changed handshake is
authentic; no host can pass for an option of ssh. Frames and part indices get correct checksums
after the mutation, or the fuzzer would test only the checksum. The seeds of messages come from an
archive that fills any serializable type, so a new message needs no new seed.

libFuzzer of Clang 14 with AddressSanitizer and UndefinedBehaviorSanitizer, 180 s per target on a
heavily loaded machine:

| Target | Inputs | Finding |
|---|---|---|
| `frames`, `handshake` | 354,000; 9,504,000 | |
| `diff` | 576,000 | |
| `protocol_message`, `membership_message`, `job_record` | 962,000; 1,393,000; 627,000 | |
| `worker_request` | 559,000 | |
| `worker_reply` | 723,000 after the fix | A status outside -4 to 3 was undefined behaviour. `tdm_status` now has the type `int` in C++ |
| `snapshot_manifest` | 739,000 after the fix | A size of 2e93 was converted to an integer. Numbers and regions are now validated |
| `snapshot_part` | 28,000 | |
| `host_list`, `slurm_variables` | 754,000; 115,000 | |
| `host_file` | 2,300 | Weak evidence: each call clears a buffer of 16 MiB |

The targets stop at the decoded value. A well-formed message with an absurd rank or block can abort
the receiving node; peers are authenticated and trusted. The tests run seeded mutations of all targets
but `frames` and `diff`, whose modules have such runs.

Later targets cover input logs, call logs, checkpoint parts, snapshot messages and control streams. Seeded mutations
aborted both log readers at once, with a block beyond the address space and with a truncated record; they now fail the
replay with a reason. Writing the targets also showed four type names with two definitions in one namespace, hence
`tests/headers`.

## The code against its documentation

| Source | Mismatch | Fix |
|---|---|---|
| nfs(5) | A negative lookup stays cached until the directory's attributes expire, 30 to 60 s by default. The directory store could report an existing register as absent, and `tidemark restart` from another client would time out after 10 s | The directory is opened before the lookup |
| flock(2) | A lock on a directory need not reach other hosts. With `TMPDIR` on a shared file system, each host's first node emptied, and its last node removed, the directory with the other hosts' etcd data | The directory's name contains the host's |
| fsync(2) | The directory store synchronized a record, but not its directory entry, before the rename that publishes it | It synchronizes the directory first |
| vfork(2) | Signal handlers of the node could run in the child that became etcd, on shared memory | All signals are blocked around the call |
| setrlimit(2) | Under `ulimit -f`, `ftruncate` raises `SIGXFSZ` before it can return the error that the code reported | The limit is checked first |
| read(2) | One call read the secret, so a pipe could truncate it | It reads to the end |
| GDAL | Linear units are those of the projection, not of the ground. Web Mercator cells were twice their size at 60 degrees of latitude | The scale at the window's centre is applied |
| GDAL | Elevations in centimetres were read as metres, and angles in grads as degrees | Converted, and refused |

The first four were found and fixed by reading; no NFS mount or power loss was tried. No mismatch was
found in the use of `mmap`, `mprotect`, `madvise` and `sigaction` in the worker, of
etcd's transactions, tokens and member calls, or of Slurm's variables.

**Not fixed.** Serving a page fault takes a mutex and allocates memory, which signal-safety(7) does not
allow. That is safe for a fault in ordinary code, and Tidemark's own calls defer signals. It is not
safe if a program's asynchronous handler touches shared memory while it interrupts `malloc`. A fix
needs a private allocator for the whole fault path.

## Defaults

| Default | Risk | Fix |
|---|---|---|
| Snapshots had mode 0644 under the usual umask | Other users could read all of the job's memory | Mode 0600 |
| Two jobs could start with one empty `--snapshot-directory` | Each deleted the other's generations, and `--resume` could load the wrong job | A snapshot fails if another job has written to the directory |
| The directory store used an existing directory | In a shared `--membership-directory`, another user could prepare it, and so choose the job's configuration | It must belong to the user, without write access for others |
| `node-I.log` had mode 0644 | Output meant for a terminal was public | Mode 0600 |

Found sound: the secret's path through descriptors and the environment, the owner checks of the
scratch and request directories, and the etcd ports, which all require the job's key. Left as they are:
reports, traces and exports follow the umask, because the user names them; a job that outlives its
launcher keeps its output only with `--run-directory`; frames have no MAC.

## Structure

- Processes were started in three ways, by the launcher, the node and the etcd module. All now use
  `common/subprocess.h`. Three write loops and the creation and synchronization of directories are in
  `common/files.h`. The address space had its own copy of `Mapping::map_aligned`.
- A search for repeated runs of five lines found otherwise only overrides, imports and test set-up.
- Includes between modules have no cycle. `etcd` includes the store's interface from `membership`
  without linking it.
- Every member of every serialized structure is in its `TIDEMARK_FIELDS`.

## Continuous integration

`cli`, `etcd`, `snapshot`, `system` and `fuzz` now run under AddressSanitizer and
UndefinedBehaviorSanitizer. Their first run, of 188 tests, reported only the `tdm_status` finding.
ThreadSanitizer still covers only `transport`; other modules were not tried in this review.

The whole suite ran once on two cores that other work also used (`taskset -c 16,17 ctest -j2`, 909 s).
Of 826 tests, two failed, neither from timing. One test's "unknown" service number had become a real
service. In the other, the new `Subprocess` opened a worker's standard input for writing too, and that
machine's `/dev/null` had lost its write permission for ordinary users.

Seven of the disabled `bugprone` checks of clang-tidy were run once over `src` and `apps`. They
reported five widenings of a small 32-bit product and two possible exceptions, from `main` and a
constructor, and no bug. They stay off.
