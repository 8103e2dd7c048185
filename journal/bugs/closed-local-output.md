# An output that a rank had closed on its host's own disk was lost with status 0

Finding: `closed_local_output_is_lost`. It was a documented precondition, and a model wrote the script.

**Symptom.** A rank wrote and closed a local file, and its host was lost. The job finished with 0. In a common directory, the same happened to every output before the failure.

**Cause.** On another host, only the paths that the rank used from then on were checked.

**Fix.** `local_outputs.cpp` keeps the paths that the rank has written and not removed, and the rank is unverified if one is on an earlier host. The
[decision](../decisions/paths-on-another-host.md#outputs-that-stay-behind) has the options. The file itself is still lost; the job now names it.

The same work found that the last replayed call counted as a change on the new host, because the log was already at its end when the call was tracked. The result of a
`rename` is replicated at once, so that call is often the last.

**Remaining.** The outputs of subprocesses and wrappers, and those under `--restart phases`, are not seen: `local_output_of_subprocess_is_lost`.

**Cost.** A job that keeps outputs in a common directory ends with 1 after a restart on another host, where it ended with 0. The first write through each descriptor walks its path once,
also on a shared file system, and each local output takes its path in the rank's memory. Neither was timed.

**Tests.** The script, and `OUTPUT_ROWS` and `kept_common_outputs` in `tests/contract/rows/paths.py`.
