# Expectations of random combinations

Both changes followed failures of seeds from 1000 in `tests/contract`. **Neither has been reviewed.** Status 0 with a difference still fails every combination.

| Change | Old verdict | Reason |
|---|---|---|
| A combination need not be exact if its command redirects the standard error and only the worker is killed | Seeds 1029 and 1145: unverified, expected exact | The shell writes `Killed` into the job's output, which wrappers.md lists as unverified |
| `nested_wrappers` gets a host kill instead of a pause | Seed 1001: timeout | The paused host keeps the lock of `flock FILE ./solver`, and the driver ends a pause only once the successor runs. system-calls.md says that a successor waits for such a lock. No test now pauses that command |
