# A spare with little memory ends a job that survives without it (open)

Finding: `small_spare_ends_job_that_fits_without_it`. Found by the tester of drains and membership, a model. It is the remainder of [an earlier bug](drain-to-small-spare.md), and 98936ca6 has it too.

**Symptom.** After a crash, "the replicas of 3 shards take ... bytes on node 3, which leaves nothing for its workers", and status 1. Without the spare, the job finishes.

**Causes (from the tester's reading).** `can_refuse_copies` forbids the refusal in two cases, and a third is a race:

1. Three nodes, `--replicas 3` and one crash. Without the spare the copy count would fall from 3 to 2, although the job commits with two copies.
2. Five nodes and three crashes. An earlier recovery has given the spare a backup that fitted, and a node with an in-sync replica may refuse nothing.
3. With a heap, the spare learns the size from the arriving pages. `plan_record` takes `are_copies_complete` before a `lacks_memory` eviction, and the next epoch
   requires the replica. With a limit just below the replica's size, that ended 3 of 8 jobs. The script does not have this case.

**No fix was attempted.** The tester suggests that a node whose replicas outgrow its limit asks for its eviction, whenever each of its shards has another in-sync copy
and two machines remain. That evicts in-sync replicas, and perhaps ranks, so it needs the simulator first, for which there was no time.
