# A phase inside a split barrier read another barrier's reduction after a resume

Findings: `reduction_read_inside_split_barrier` and `split_barrier_ends_step`. Found by the testers of the operator's tools and of the clients, both models.

## Symptom

A resumed job computed 4951 instead of 4950, with status 0.

## Cause

Between the halves a rank reads the results of the previous barrier. A rank that starts again in `main` has
passed the barrier, and runs the same phases with its results. The barrier count differs in the same way.

## Fix

A first fix refused these reads in every run, which lost correct jobs. It is replaced.

The library must know where the halves end in a restarted rank, which does not call `tdm_complete_barrier`. So `Progress` now calls
`tdm_begin_split_barrier` and `tdm_end_split_barrier` in all languages. The first marks the position's page, and contributes the previous
results to the barrier under reserved slots, so that replicas and snapshots have them. A rank that skips the marked phase gets those
until the second call.

An arrival that ends its step skips no phase, and was missed. So the repetition now begins when the marked position is mapped. With several
positions, the first `tdm_end_split_barrier` may then belong to an earlier loop; a read between it and another one refuses the next commit.
The same reading showed that a program without phases had no mark, and that a read-only critical section before the arrival erased it.

The old C calls, programs that were not rebuilt, and old snapshots have no mark. They run, and `SplitBarrierTracker` stores in the
position's page at which phases they read inside a split barrier. A restarted rank that reads at such a phase before its first commit is
refused, also if only a later step shows that the phase is inside.

## Cost

A marked arrival carries one more value for each result of the previous barrier. This was not measured.

## Open

Without a mark, a read that occurs only in the step of the restart, or before the step's first phase, gets the next barrier's value.
That rank makes the calls of a correct program that reads after the second half.

## Tests

The scripts, `worker.SplitBarrierRestart.*` and `bindings.SplitBarrierPhases.*`.

The open finding `unmarked_split_barrier_reads_next_value` shows a remaining case. The auditor of the known issues, a model, wrote it.
