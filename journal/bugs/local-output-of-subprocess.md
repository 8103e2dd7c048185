# An output of a subprocess or a wrapper on its host's own disk was lost with status 0

Finding: `local_output_of_subprocess_is_lost`, found by a model's reading.

**Symptom.** `system("echo ... >local/result")` ran, the host was lost, and the job ended with 0.

**Cause.** On a rank's first host, nothing observed another process.

**Fix.** In a job with several addresses, the tracer of subprocesses runs on the first host too. It stores each path that a call is about to change, with the file's inode, size and time
(`traced_changes.h`). Once no subprocess runs, the rank compares them with the disk, and updates its table of local outputs. The record of `system` has that update, for a replay.
The comparison makes the kind of call irrelevant: a failed call, a `chmod`, a lock file and a removed file are no outputs, and `gzip FILE` replaces one output by another.

| Writer | How the trace begins |
|---|---|
| A subprocess | The child attaches itself at its first trapped call, as on other hosts |
| One of the setup, which has no call filter | Wrappers of `system`, `popen`, `fork`, `vfork` and `posix_spawn` attach the calling thread until it has forked |
| A wrapper, or Python before the import | The node starts the command through `tidemark-doctor-worker`, which attaches itself and executes it. The library's constructor fetches the paths, and the tracer exits |

| Rejected by reading | Why |
|---|---|
| `/proc/PID/io` of the wrapper | It counts pipes and NFS too, so `module load` would be unverified |
| A tracer in the node | Its `waitpid` would take the stops, and the event loop would wait for each attachment |
| Tracing until `tdm_init_worker` | Each `read` of a large input would stop twice, and no debugger could attach during the setup |
| Unverified if a wrapper's trace ends early | Set-user-ID Apptainer and `exec` wrappers without `ptrace` are promised to be exact. They keep the precondition |

**Cost.** In a job with several addresses, `system("mkdir -p out")` took 30.6, 55.2 and 50.8 ms instead of 2.9, 8.3 and 8.7, in alternate runs on four overloaded cores. A program that uses no subprocess
after its setup pays nothing in a step. A wrapper's or Python's start is traced too, which was not timed.

The tester of sizes and host files (a model) then found these costs, each in one run on a loaded machine:

| Case | Before | With the trace |
|---|---|---|
| A subprocess `dd bs=512 count=200000` | 0.44 s | 8.6 s |
| A wrapper's `while read` loop over 40,000 lines | About 1 s | 7 to 8 s |
| A host's loss after a wrapper has run `git status` in a common directory | Status 0 | Status 1 |
| A host's loss after a subprocess that was built with AddressSanitizer | Status 0 | Status 1 |

**Under `--restart phases`** (`local_output_under_phases_is_lost`) there is neither a call filter nor a checkpoint. The wrappers of `open` and `rename` stay active, and before each commit the rank sends
its changed table of outputs to the node, which replicates it with the usage of the streams. A successor that exits with an entry of another host is unverified. The table has at most 64 paths,
because each change replicates all of it. Its subprocesses and links have [their own entry](subprocess-output-under-phases.md).

**Tests.** The script, and the rows from `local_output_of_command` to `removed_outputs_of_commands` in `tests/contract/rows/paths.py`.
