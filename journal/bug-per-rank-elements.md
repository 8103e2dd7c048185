# A resume with another worker count lost per-rank elements

Findings: `per_rank_elements_after_worker_count_change`. Found by the developers, who are models.

## Symptom

Four ranks kept partial sums in an array of fixed size. Resumed with three, the job printed a wrong total, with status 0.

## Cause

Only the sizes of regions and the positions were compared.

## Attempts

**Detect it from the snapshot or the writers.** The script's program was compared with a variant that follows the manual:
it has four cells, which it divides cyclically among the ranks, and adds the whole array. With 4 workers, both make the
same calls, and each rank writes the same bytes. Their regions at barrier 5 were exported, and are equal. Resumed with 3
workers, the first lacks 15 items and the second is correct. So no rule that decides at the resume can refuse the first
and accept the second, even if snapshots stored the writer of each byte.

**Detect it after the resume**, by bytes that an absent rank wrote and nobody uses again (not built). Reads are known only
per page, and both programs read that page. Bytes that nobody writes again are normal: terrain, or a cell that has dried.

**Accept another count from every program with a position** (not built). Such a program can have the same mistake.

**Always run the snapshot's worker count** (not built). That gives the right result, but ignores `--workers`.

## Fix

The manifest records the worker count, and `tdm_init_worker` refuses another one unless the program passes `TDM_ANY_WORKER_COUNT`.
The message names the count with which the job resumes.

## Cost

A program that changes its worker count must add the flag, even if it follows the manual of 0.2.0.
`tidemark-flood` and the tutorial's solvers have it.

## Not covered

Earlier snapshots have no worker count, and must keep resuming, so they are not checked.

## Test

The script.
