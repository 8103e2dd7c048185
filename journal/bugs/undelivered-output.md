# Output was lost with the node that still held it

Findings: `k06_buffered_output_lost`, `k06_node_output_repeated`. Found by the tester of the known bugs, a
model.

## Symptom

With a slow link to the launcher, one crash lost two thirds of a rank's lines. Under `tidemark node`, a crash
lost a few lines and repeated others. The status was 0. By the code, the output of a rank that had exited, and
an incomplete line, were lost in the same way.

## Cause

Checkpoints, the input log and a rank's exit counted bytes as printed once they were in the worker's pipe, so no
replay repeated them. The launcher accepted the gap.

## Fix

The launcher acknowledges each piece of a stream. A node defers a worker's checkpoint, and its successful exit,
until the earlier output is acknowledged. An agent keeps at most 1 MiB unacknowledged, and acknowledges pieces
itself once they are in its log. The launcher reports a gap and exits with 1.

Without a launcher, the node also defers input records until it has written the complete lines, and logs the
offset that it has written. A checkpoint carries the incomplete line.

## What remains

Without a launcher, a write can still appear twice. A node that crashes just before its `write` and one that
crashes just after it leave the same state on all other nodes. The successor must act alike in both cases, so it
either loses the line in the first or repeats it in the second. It repeats it. Only a receiver that removes
duplicates, such as the launcher, can do better, so the script of `k06_node_output_repeated` still fails. For the same reason the
successor cannot report only the real repetitions: status 1 would also fail each job whose node crashed just before the `write`.

## Cost

A checkpoint after output waits for a round trip to the launcher, or for 5 s when the launcher has just been
lost. Without a launcher, a rank waits for a blocked output at its next write or commit instead of after 64 KiB.

## Test

The script of `k06_buffered_output_lost`, the tests `OutputDelivery.*`, and
`JobOutput.OnlyAGapInAStreamIsMissingOutput`.
