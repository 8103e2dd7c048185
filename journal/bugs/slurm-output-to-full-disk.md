# `job.sbatch` succeeds although its output file could not be written

Findings: `slurm_output_to_full_disk`. Found by the tester of the operator's tools, a model.

## Symptom

The file system of `sbatch --output` fills up. The job is `COMPLETED` with 65 of 300 lines, and its separate `--error`
file has no message.

## Cause

The nodes write to pipes, and so see no error. `srun` writes the file, and exits with 0 after a write error. The end
marker confirms only that the output has reached `srun`.

## Fix

Each step's standard output passes through `sed`, whose failure fails the step and then the batch job. The program still runs to its end.
A write error of only the standard error remains undetected (from reading).

## Test

The script.
