# Snapshots on node-local disks

## Problem

Snapshots needed a directory that all hosts share. The machines on which power loss can be tested have
none, and neither do many small clusters: there every snapshot failed, because the coordinator could not
verify the other nodes' parts.

## Options

| Option | Verdict |
|---|---|
| Stream all parts to one node's disk | Not built: one link and one disk carry the whole job |
| Keep parts local, and let the user gather them before a resume | Not enough: without a shared directory every host would need the whole snapshot. It remains the way to export, or to move to other hosts |
| Copy the missing files before the job forms | Not built: a node that rejoins a running job would wait for peers that are past that phase |
| Each part's holder pushes its pages to the homes | Not built: it needs its own flow control and end detection in the recovery |
| **Each home pulls its pages during the recovery** | Chosen. The existing window of 32 blocks is the flow control, and a new epoch cancels the requests |

There is no option to choose the mode. The coordinator lists its own directory, asks the members only
for the manifests and parts that it lacks, and sends one plan to all. A shared directory is the case in
which it lacks nothing, so both use one code path, and the indexes are now verified once instead of
once per node. A node tries its own copy of a part first.

A host with only some parts cannot tell which generation is intact, so it keeps everything from its
previous manifest on. Parts have one copy: a partner's copy would double the disk traffic, and was not
built.

## Power loss

Four virtual machines with 4 cores each; a power loss discards all writes that were not synchronized.
`tidemark-bench --size 256MiB --steps 1500` wrote snapshots back to back, and resumed after each loss
with 5, 13, 4 and 8 workers in turn.

| Setup | Power losses | Result |
|---|---|---|
| One node per machine, local disks, host order rotated at each start | 8 of all machines at once: one within a step of a resume, three with disks capped at 60 MiB/s | Serial checksum |
| 2 to 4 nodes and a shared directory on each machine | 4 on each of 4 machines | Serial checksum on all four |
| The first, with `fsync` replaced by a function that does nothing | 1 | `--resume` refused, although a snapshot had been announced |

Every resume started from the last snapshot that had been announced. At least 8 of the 24 losses left
parts without a manifest. Removals are not synchronized, so a third generation often reappeared; the next
snapshot removes it. The review of the format before this test found that the directory's own entry was
never synchronized.

## Another worker count

The heap and positions were regions of one part per rank, so another count was a size mismatch.

| Option | Verdict |
|---|---|
| Size them for 16,384 ranks | They would count against the memory limit, and all used pages would start at rank 0 |
| A shared header with the earlier counts | Its writer races with the other ranks' reads, and mapping is not collective |
| The counts in the manifest | A node that rejoins does not read the manifest |
| **A series of regions, whose sizes are the history** | Chosen: the region table is already replicated and saved, and all ranks create the same region |

Their layout is thereby part of the format, and a stored snapshot of a real job fixes it.
