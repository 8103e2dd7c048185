# A wrapper that ran again destroyed the rank's outputs

Finding: `k08_wrapper_runs_again`. The tester of the known issues, a model, reproduced it.

**Symptoms.** `echo step >result.csv; exec ./solver` left 40 of 101 rows after a crash. With
`export RESULT_FILE=$(mktemp)`, the wrapper renamed a file with one row. The status was 0.

**Cause.** A restart runs the job's whole command again, and a replay repeats no finished write. Only arguments,
redirections and the working directory were compared with those of the first start.

**Fix.** A checkpoint measures the files that the program has changed since the last one, and the replay follows their
sizes. It fails if a file is shorter and has changed since the command started again, or is missing from a directory that
is newer than that start. The time keeps earlier changes by other ranks and by the user from losing the rank. Without a
wrapper or an interpreter nothing is checked, because nothing has run.

Variables that the wrapper adds to the environment now name outputs as arguments do. A link replaces a file that the
output begins with, such as a header.

**Remaining.** The job does not continue after a truncation. It is not detected if the wrapper removes a closed file but
not its directory, or overwrites one with at least as many bytes, or if the file server's clock lags by more than the
wrapper's start takes.

**Rejected.** Skipping a wrapper that ends in `exec` would break those that prepare the new machine, for example by copying
inputs to its disk.

**Cost.** A checkpoint makes a few system calls per changed file. A rank under a wrapper is lost if another rank shortens
one of its files in place during the replay; see [the bug of the status file](bug-status-file-replaced-during-restart.md).

**Tests.** The finding's script, and `tests/restart/jobs/wrapper_test.py`.
