# Checking the membership store

## Problem

A healthy job does not call its store, so an unusable one was found at the first failure, which then ended
the job. Four setups showed it: 48 MiB in `TMPDIR` on one host or on all, a purged `TMPDIR`, and a
`--membership-directory` that each host had separately. `doctor` passed the last, because its trial job needs
the store on node 0 only. `status` said `healthy` after a lost quorum.

## Decisions

| Option | Verdict |
|---|---|
| A periodic swap | Not built. It changes the record's version, which every node would have to adopt |
| Reads by the coordinator only | Not built. They miss a host that cannot reach the store |
| **Every node reads, compares the version with its own, and tests its local storage** | Every 2 s. In a large job the nodes take turns, at 4 checks per second in total |
| End the job after a failed check | Rejected. The job may finish without a failure, and one misconfigured spare would end it |
| Recreate a purged directory from a node's record | Rejected. That node cannot prove that its record is the latest |

A warning needs two failed checks in a row, because one may be an election or a stale NFS read. `status` shows
the first. The checks are outside the state machine, and never count as an outage.

A node refuses to start without 128 MiB for etcd's two preallocated log files. `doctor` does not rely on that
number: it runs a one-member cluster on each host and swaps a value. With an external store, every node tries
to install a random value in one empty register and reports what it then reads. Nodes that share the store
agree without a barrier.

## Authentication

The client repeated any request after 100 ms and dropped its token after any failure. Each `Authenticate` costs
the server a password hash that it cannot cancel, so a slow answer caused more load. Now a password goes to each
endpoint at most once per call, a timeout keeps the token, and a refused password is not sent again for 10 s. A job of
64 nodes sent 9 such requests (one run).
