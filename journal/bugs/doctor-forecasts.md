# `doctor` accepted limits at which the job failed

Findings: `unequal_slots_memory_forecast`, `doctor_accepts_low_address_space_limit`. Found by the testers of clusters and
of the operator's tools, both models.

## Symptom

With 8 slots on one host and 2 on seven, a job ran out of memory at the size that `doctor` called sufficient. Under
`ulimit -v 3300000`, `doctor` accepted a grid of 1 GiB, which the job could not map.

## Cause

Every forecast divided the ranks equally among the nodes. The check of `ulimit -v` omitted the ranges that a process
accesses, and `ulimit -d` was not checked.

## Fix

With unequal slots, each node counts its ranks and shards in the configuration, and runs the planner on the failures of
the machines that cost it most. `doctor`, the job's warning and the memory kept free for a recovery use that load.
`doctor` reports an error below the address space that one shard's mapping needs, and warns below the upper bounds of
docs/reference/memory.md for `ulimit -v` and `-d`.

## Cost

With unequal slots, a few more plans per node and epoch. Each node that is at risk prints its own warning.

## Test

Both scripts, and `PlacedLoad.CoversEachNodeAfterEachFailure`. Just before this fix, the script's job no longer ran out of
memory at the old size in 4 runs, so the script also requires different sizes for different slots.
