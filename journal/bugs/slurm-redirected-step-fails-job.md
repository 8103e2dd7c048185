# `job.sbatch` failed a finished job whose steps were redirected

Finding: `slurm_redirected_step_fails_job`. Found by a tester of fixes, a model. The [end marker](slurm-outage-loses-later-output.md) caused it.

**Symptom.** With `SLURM_STDINMODE=none`, a successful job exited with 1. With `SLURM_STDOUTMODE=FILE`, the marker went into that file, and the
tasks kept waiting for its acknowledgement. With `SLURM_LABELIO`, each node added the line `0: `.

**Cause.** `srun` takes its default streams from these variables, so the marker or its acknowledgement did not pass `sed`.

**Fix.** The steps get `--input=all --error=all`, and `sed` also removes the marker's label.

**Cost and limits.** The nodes' standard error always goes to the job's own file, also with `SLURM_STDOUTMODE` or `SLURM_STDERRMODE`.

**Test.** The finding's script. It passes with the script before the marker, and fails with the marker's first version.
