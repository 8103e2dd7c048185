# A resume with another worker count does not detect per-rank elements

Findings: `per_rank_elements_after_worker_count_change`, which stays open. Found by the developers, models, who had
documented it as a limit.

## Symptom

Four ranks keep partial sums in an array of 64 elements. Resumed with three, the program adds only three of them.

## Cause

The meaning of an index exists only in the program.

## Attempts

**Detect it from the snapshot or the writers.** The script's program was compared with a variant that follows the manual:
it has four cells, which it divides cyclically among the ranks, and adds the whole array. With 4 workers, both make the
same calls, and each rank writes the same bytes. Their regions at barrier 5 were exported, and are equal. Resumed with 3
workers, the first lacks 15 items and the second is correct. So no rule that decides at the resume can refuse the first
and accept the second, even if snapshots stored the writer of each byte.

**Detect it after the resume**, by bytes that an absent rank wrote and nobody uses again (not built). Reads are known only
per page, and both programs read that page. Bytes that nobody writes again are normal: terrain, or a cell that has dried.

**Refuse another worker count unless the program declares support**, or unless it has a position (not built). Either
refuses programs that follow the manual of 0.2.0, and a program with a position can have the same mistake.

**Always run the snapshot's worker count** (not built). That gives the right result, but ignores `--workers`.

## Test

The script, in the state `open`.

## Built and undone

720539c recorded the worker count in the manifest, and refused another one unless the program passed a new flag. The finding's script then
passed. But every existing program that resumes correctly with another count was refused too, which weakens S4, so it was reverted.
No check can tell the two kinds of program apart, because their snapshots can be equal.
