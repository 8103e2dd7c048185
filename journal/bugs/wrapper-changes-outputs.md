# A wrapper that ran again destroyed the rank's outputs

Findings: `k08_wrapper_runs_again`, `unguarded_wrapper_destroys_output` (open), `file_shortened_during_restart`, `wrapper_truncates_unknown_output`, `python_code_before_import_runs_again` and `other_rank_recreates_output_directory`. The testers of the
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

**Second fix.** The check ended the job, missed removals and longer contents, and blamed other ranks' changes. A repeated wrapper now runs
under `src/output_guard`, which neutralizes its destructive calls until the restore. The node first starts the trial program, whose child
restores the image to list the rank's outputs, and which then executes the wrapper. The guard also notes each program that is executed and
does not load it. Only then, or for a file that the wrapper has really opened for writing, does the old check apply.

A Python script that is found through `PATH`, or merges its streams before the import, also runs again, under the guard
(`unwrapped_python_script_runs_again`, found by the tester of the clients).

**Third fix** (`wrapper_truncates_unknown_output`). If a file has changed since the rank's program first started, its truncation or replacement goes to a
shadow file beside it. At the restore the node keeps the original, unless the shadow file is longer (a failure has interrupted an earlier copy), is another
single line (a PID file), or is still being written (a log). The empty file of a silent rank's `tee` waits for its first bytes. This is a heuristic, and it
compares a file server's clock with the host's. From a second restart on, a wrapper's own file of several lines can keep the previous run's contents.

**Fourth fix** (`wrapper_rotates_other_rank_output`, `unguarded_wrapper_removes_output`). A rename is now treated like a removal: the earlier run has done it, so the
source is only hidden, and an existing target stays. An absent target becomes a copy, because the wrapper may use it. That costs the copy's time and space.
The process that fills the guard's table also notes the size, inode and last 64 bytes of up to 4,096 outputs, at five system calls each. After an unguarded
program, a file that has disappeared, or has grown or been replaced without those bytes, loses the rank. Unlike the failed attempt below, this compares with the
state just before the wrapper, and spares guarded wrappers. Another rank's removal or rewrite while an unguarded wrapper runs loses the rank too.

**Remaining** (`wrapper_renames_unknown_output`, `unguarded_wrapper_destroys_output`). A file that the wrapper keeps open beside the program looks like its own log. Other ranks
would have to report their paths. An unguarded overwrite of the same size looks like other ranks' writes to a shared file, which continue during the restart, so an error
would fail most such jobs in containers. A program that loads the guard but makes raw system calls escapes both the guard and the check.

**Failed attempt.** Two further rules blamed the wrapper for a file that was missing from a changed directory, and for new contents
no larger than all that the wrapper had written. Correct jobs meet both conditions. The tester of that fix, a model, lost ranks
with `own_removal_blamed_on_wrapper` and `appended_log_taken_for_overwritten`, so the rules were deleted. It also found that the early
inspection examined a redirected stream before the restore had written its contents (`redirected_error_stream_loses_rank`). Such
files are now skipped.

**Rejected.** Skipping a wrapper that ends in `exec` would break those that prepare the new machine, for example by copying
inputs to its disk. Only tracing the wrapper would show which process has changed a file, and allow a copy first. `ptrace`
and seccomp notifications disable its setuid programs, and a preloaded library misses static ones. The library was chosen, because a container runtime may be
setuid. Undoing the changes at the restore would lose the files in a second failure.

**Cost.** A checkpoint makes a few system calls per changed file. A restart under a wrapper restores the image twice, and the node keeps a
table of 4 MiB for the rank.

**Tests.** The finding's script, and `tests/restart/jobs/wrapper_test.py`.
