# An output that a rank had closed on its host's own disk was lost with status 0

Finding: `closed_local_output_is_lost`. It was a documented precondition, and a model wrote the script.

**Symptom.** A rank wrote and closed a local file, and its host was lost. The job finished with 0. In a common directory, the same happened to every output before the failure.

**Cause.** On another host, only the paths that the rank used from then on were checked.

**Fix.** `local_outputs.cpp` keeps the paths that the rank has written and not removed, and the rank is unverified if one is on an earlier host. The
[decision](../decisions/paths-on-another-host.md#outputs-that-stay-behind) has the options. The file itself is still lost; the job now names it.

The same work found that the last replayed call counted as a change on the new host, because the log was already at its end when the call was tracked. The result of a
`rename` is replicated at once, so that call is often the last.

**The fix called three exact jobs unverified.** The tester of snapshots and files, a model, found them.

- `output_on_shared_volume_is_called_lost`: containers of one machine count as different hosts, and only the type of the file system decided. An output in a common directory now counts as kept if it
  exists, and that directory has had one boot ID, device and inode on all hosts of the rank. The output's own inode would not do, because a replayed call does not create it. The log does not identify
  an intermediate host, so a second restart from one checkpoint is still unverified.
- `numba_cache_makes_restart_unverified`: below `__pycache__`, only names with `.pyc` were disposable. Now all are. The script writes such a file from C, so it needs no Numba.
- `removed_local_file_is_called_lost`: the replay resolved a relative `unlink` without the directory that only the lost host had. It now also removes the logged absolute path from the table.

- `common_output_on_second_host` (a contract row, from reading): after a worker kill on a second host, each replayed call and each change in the checkpoint counted as one of an earlier host. The record of a restore now has
  its host's identity, so the replay knows from where on the log stems from the present host.

**Other processes** have [their own entry](local-output-of-subprocess.md).

**Cost.** A job that keeps outputs in a common directory ends with 1 after a restart on another host, where it ended with 0. The first write through each descriptor walks its path once,
also on a shared file system, and each local output takes its path in the rank's memory. Neither was timed.

**Tests.** The script, and `OUTPUT_ROWS` and `kept_common_outputs` in `tests/contract/rows/paths.py`.
