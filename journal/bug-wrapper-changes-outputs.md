# A wrapper that ran again destroyed the rank's outputs

Findings: `k08_wrapper_runs_again`, which is open, `python_code_before_import_runs_again` and `other_rank_recreates_output_directory`. The testers of the
known issues and of the clients, both models, found them.

**Symptoms.** `echo step >result.csv; exec ./solver` left 40 of 101 rows after a crash. With
`export RESULT_FILE=$(mktemp)`, the wrapper renamed a file with one row. The status was 0.

**Cause.** A restart runs the job's whole command again, and a replay repeats no finished write. Only arguments,
redirections and the working directory were compared with those of the first start.

**Fix.** A checkpoint measures the files that the program has changed since the last one, and the replay follows their
sizes. The restore notes which of them have changed since the command started again. It does so before the replay, during
which other ranks change files too: a check at its end had lost a rank to another's `rmtree`. The replay fails if such a file
is shorter, or is missing from a new directory.

Without a wrapper nothing is checked, because nothing has run. That now includes Python: if the interpreter is the job's command,
its image has a label, and the node restores it in the program of detached replays. The check alone had missed a removal before the
import, and had lost ranks to other ranks' changes during the interpreter's start. `/proc/self/exe` then names that program.

Variables that the wrapper adds to the environment now name outputs as arguments do. A link replaces a file that the
output begins with, such as a header.

**Remaining.** The job does not continue after such a change. It is not detected if the wrapper removes a closed file but
not its directory, or overwrites one with at least as many bytes, or if the file server's clock lags by more than the wrapper's start
takes.

**Failed attempt.** Two further rules blamed the wrapper for a file that was missing from a changed directory, and for new contents
no larger than all that the wrapper had written. Correct jobs meet both conditions. The tester of that fix, a model, lost ranks
with `own_removal_blamed_on_wrapper` and `appended_log_taken_for_overwritten`, so the rules were deleted. It also found that the early
inspection examined a redirected stream before the restore had written its contents (`redirected_error_stream_loses_rank`). Such
files are now skipped.

**Rejected.** Skipping a wrapper that ends in `exec` would break those that prepare the new machine, for example by copying
inputs to its disk. Only tracing the wrapper would show which process has changed a file, and allow a copy first. `ptrace`
and seccomp notifications disable its setuid programs, and a preloaded library misses static ones. None was built.

**Cost.** A checkpoint makes a few system calls per changed file. A rank under a wrapper is lost if another rank shortens
one of its files in place while the wrapper runs; see [the bug of the status file](bug-status-file-replaced-during-restart.md).

**Tests.** The finding's script, and `tests/restart/jobs/wrapper_test.py`.
