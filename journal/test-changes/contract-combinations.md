# Expectations of random combinations

Both changes followed failures of seeds from 1000 in `tests/contract`. Status 0 with a difference still fails every combination.

| Change | Old verdict | Reason |
|---|---|---|
| A combination need not be exact if its command redirects the standard error and only the worker is killed | Seeds 1029 and 1145: unverified, expected exact | The shell writes `Killed` into the job's output, which wrappers.md lists as unverified |
| `nested_wrappers` gets a host kill instead of a pause | Seed 1001: timeout | The paused host keeps the lock of `flock FILE ./solver`, and the driver ends a pause only once the successor runs. system-calls.md says that a successor waits for such a lock. No test now pauses that command |

## Reviewed by a model that did not write the change

Both are accepted, because the manual documents them. The first is wider than its reason: `./solver 2>&1 | tee FILE` also matches, and is exact.
The new row `tee_of_both_streams_after_worker_kill` requires that. A combination also accepts any outcome but a silent one or a timeout
if one of its rows has its own `faults`, as `tee` and `bash_script` do.

The driver's verdicts had two gaps, which are closed:

- They ignored every line of the standard error with `Killed` or `Terminated`. `failure_message` printed that word, and so hid that a script's message remains
  with status 0. They now ignore only the shells' notices, and that row declares its message.
- Two jobs that both lack their output were equal. `c_program` now requires the solver's lines.

The 60 combinations of CI pass with that. The driver still does not compare the order of lines without `rank R`, files outside the working directory,
modification times, or the results of an unverified job. Not checked: the seeds from 1000.

## Restored checks

- A command with `2>&1 |` or `2>/dev/null` must be exact again after the kill of its worker.
- `paused_host_with_flock` pauses a host under `flock`. The driver ends that pause at the eviction, since the successor waits for the lock.
