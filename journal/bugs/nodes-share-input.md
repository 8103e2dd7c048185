# Nodes with one source of input took each other's bytes, or blocked it

Findings: `nodes_share_input_offset`, `broadcast_input_blocks_nodes`, and `large_broadcast_input_blocks_nodes`. The tester
of the operator's tools, a model, found them.

**Symptoms.** Three `tidemark node` processes inherited one file, and rank 0 printed another sum in each run, with status 0. Fed by
one `tee`, the job hung after 320 KiB.

**Cause.** Every node read the first 256 KiB with `read`, which moves a shared offset. Outside Slurm it then stopped reading.

**Fix.** A file is read with `pread`. A node without rank 0 reads a pipe as far as it can retain it.

**Second fix.** Beyond that size `tee` still blocked. Discarding all bytes would lose rank 0 in a restart where each node has its own
producer. Now a node whose rank 0 has waited for input during one tick sends the offset to the others. They read one retained size beyond it, and keep
one before it, which doubles their memory for input.

**Undone for `--restart phases`.** There a node retains nothing, so a pause of rank 0's own producer made the others discard the bytes that
a restart needs, and the job ended. The tester of the wrapper fixes, a model, found that; `slow_input_producer_loses_restartable_rank` shows it.

**Third fix.** The hang remained in that mode (`broadcast_input_blocks_restartable_job`). A standalone node now retains input there too, so up
to the retained size it has the whole input, and neither blocks `tee` nor loses a restart. Beyond that size it cannot tell a shared producer
from a slow one. It discards the start of the input once rank 0 has waited at one offset for 10 s (`large_broadcast_input_blocks_restartable_job`),
but not after a shorter pause (`slow_producer_of_large_input`). So a larger broadcast stalls once for 10 s.
A file for the discarded bytes was rejected, because a slow producer would fill each node's disk in a job without a failure.

**Its regression.** With separate producers, a pause of 10 s beyond the retained size and then a crash ended the job with an error. That job
survived before, although the manual excluded it. The tester of the launcher's fixes, a model, reproduced it (`hung_producer_of_large_input`).
After the 10 s a node now reads only what it can keep in twice the retained size. That unblocks a shared producer, so the node discards nothing
while rank 0 waits at the same offset (`InputReader.ConsumesOnlyRetainedBytesUntilTheStalledOffsetChanges`). A later pause beyond twice the size
still discarded the start (`repeated_input_pause_loses_rank`). The third fix stays, because the hang needed no fault.

**Fourth fix.** If rank 0 still waits at that offset 1 s after the node has read the whole second half, the node was not the cause: a shared producer would have given rank 0
those 64 MiB too. The node then never discards. A first pause that ends within that second proves nothing, nor does a retained size below 16 MiB, which buffers could hold.

**Cost.** Each node holds up to 64 MiB of piped input, and at most 1/64 of its memory limit. A job no longer advances the offset of
an input file for the commands after it.

**Tests.** The findings' scripts.
