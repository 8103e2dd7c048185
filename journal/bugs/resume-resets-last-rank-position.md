# A resume with another worker count resets a position that rank 0 does not map

Findings: `resume_resets_last_rank_position`. Found by the tester of the operator's tools, a model.

## Symptom

Only the last of 3 ranks maps a position, and the job resumes with 4 workers. The new last rank starts that loop at step
0 and repeats its committed phases, so the total is 600 instead of 300.

## Cause

`check_positions_are_equal` divides the comparison of the earlier positions among the new ranks. The shares of ranks
that do not map the position are never compared.

## Fix

Each rank compares every position that has advanced, so the resume is refused with both positions. Initial positions are still
divided among the ranks, so a position that only rank 0 maps continues as before. A region of the series now counts as
used if any rank has inherited its position there. Only rank 0's flag was read, which had the same effect after two changes.

## Cost

After a change of the worker count, each rank reads one page per earlier rank, once for each position. That was not measured.

## Test

The script.
