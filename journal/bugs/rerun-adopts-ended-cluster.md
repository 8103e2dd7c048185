# The next run of a command adopted the etcd cluster of the previous one

Findings: `immediate_rerun_of_same_command`. Found by the tester of the cluster, a model.

## Symptom

In a shell loop on each host, one run failed with an unavailable store, and so did all later ones.

## Cause

A new node took the cluster's member list from a node of the ended job that had not exited yet, and passed it
on. A node never drops such a list.

## Fix

From the moment it knows its result, also that of a failed start, a node marks its status as exiting. A node
without a list takes none from it, and the bootstrap waits until it has gone.

A node that was paused while its job ended is [another bug](paused-node-disturbs-rerun.md).

## Test

The script.
