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

**Cost.** COST_TEXT

**Tests.** The script, and the rows from `local_output_of_command` to `removed_outputs_of_commands` in `tests/contract/rows/paths.py`.
