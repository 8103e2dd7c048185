# A resume with another worker count resets a position that rank 0 does not map

Findings: `resume_resets_last_rank_position`. Found by the tester of the operator's tools, a model.

## Symptom

Only the last of 3 ranks maps a position, and the job resumes with 4 workers. The new last rank starts that loop at step
0 and repeats its committed phases, so the total is 600 instead of 300.

## Cause

`check_positions_are_equal` divides the comparison of the earlier positions among the new ranks. The shares of ranks
that do not map the position are never compared.

## Fix

None yet.

## Test

The script.
