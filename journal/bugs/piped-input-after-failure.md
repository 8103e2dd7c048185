# A crash of rank 0's node ended a job with more than 256 KiB of piped input

Findings: `k26_piped_input`. Found by the tester of the known bugs, a model.

## Symptom

The job ended with "the standard input of rank 0 is unavailable".

## Cause

The bytes that the failed node had fetched ahead of the input log existed nowhere else. Reading the code also
showed that under `tidemark node`, the new node could not skip to the rank's offset, even in a file.

## Fix

The reader keeps the last 64 MiB of a pipe, and skips forward if necessary. A rank that has read more than that
since its last commit or output still ends the job with the error.

## Cost

Up to 64 MiB in the launcher, or 1/64 of the memory limit of a `tidemark node` if that is less, for a long pipe
only.

## Test

The script, and `InputReader.SkipsToTheOffsetAtWhichAnotherNodeHasStopped`.
