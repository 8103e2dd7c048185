# A restarted rank read another host's differing copy of a common input

Finding: `differing_common_input_changes_result`. It was a documented precondition, and a model wrote the script.

**Symptom.** The copies differed before the job. A rank first opened the file after its restart on another host, and the job ended with 0.

**Cause.** Only changes during the job were detected, and the failed host can no longer describe its copy.

**Fix.** Each node lists and hashes its common directories into a table in its shared memory (`common_file_hasher.h`), under the keys that a change of each path would have. A rank copies
that table into its checkpoints. On another host, each dependency on a common path looks its key up in both tables. So only a difference that the rank uses counts.

| Rejected by reading | Why |
|---|---|
| One digest for each directory, compared at the start | Outputs of earlier jobs, and every resume, would make it differ |
| The digests in the ranks' records and the barrier's tree | They would grow messages and manifests with the number of files |
| The rank hashes the file when it opens it | Closing that descriptor would release the program's record locks |
| The job waits for all hashes | A directory of 100 GB would delay each start by minutes |

**Second fix** (`large_differing_common_input_changes_result`, by the first fixer, a model). Until a checkpoint had a file's hash, only its size was compared, and
entries beyond 250,000 not at all. Now whatever was not shown equal is unverified. A call that only tests a file needs no hash. Four changes keep status 0 for equal copies:

- The start waits for the smallest files up to 16 GiB, for a quarter of `--start-timeout`. It waited 1 s.
- A second thread reads the files that ranks open, so an input does not queue behind unused ones.
- New hashes cause a checkpoint, at doubling intervals. They used to wait for the next regular one, up to 45 s.
- One unchanged inode under one boot ID needs no hash.

| Rejected by reading | Why |
|---|---|
| The rank waits in `open` for the hash | A crash during that wait finds no hash either, so the window is the same |
| The log of the rank's reads | It covers bytes that the rank has already read, which a replay has or verifies. The differing bytes are those that it has not read |
| Equal modification times, or agreement of the surviving hosts | The finding's copies can meet both |
| Hashing the installation | It is tens of gigabytes of `/usr`, `/opt` and read-only mounts, whose files differ harmlessly between hosts. Without a hash, each restart that imports a module would be unverified |

**Remaining.** [A second start](second-start-reads-differing-common-input.md) has no table, and compares whole directories. [Installations](differing-installation-changes-result.md) and
[`--restart phases`](phases-restart-reads-differing-input.md) compare nothing.

**Cost.** Each node calls `lstat` for each entry, and reads the common directories once. Each rank keeps 32 bytes for each file. A crash before a file's hash is stored now gives status 1 with
equal copies too, as in the finding's control, and so does any crash with a directory far beyond 250,000 entries. An empty job on two local nodes, old and new alternately, three runs each:

| Common directory | Before | After |
|---|---|---|
| Empty | 0.12 to 0.18 s | 0.13 to 0.16 s |
| 50,000 files of 4 kB | 0.59 to 0.80 s | 0.66 to 0.69 s |
| One file of 4 GiB, cached | 1.0 to 1.2 s | 1.1 s |
| The same from the disk | 1.1 to 1.2 s | 4.1 to 4.9 s |
| One file of 1 TiB | 1.1 to 1.2 s | 0.2 s |

**Tests.** The two scripts, `requested_common_input_is_hashed_first`, `FirstHostDigestsTest`, and `DIFFERENCE_ROWS` in `tests/contract/rows/paths.py`.
