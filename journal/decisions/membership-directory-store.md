# Compare-and-swap in a directory

## Problem

The register must be linearizable on NFS, take no lock that a paused process could hold, and keep a
bounded number of files. A process may pause for any time between any two system calls.

## Options

Only the last was built; the others fail by reasoning.

| Option | Flaw |
|---|---|
| `flock` or a lock file | A paused holder blocks its own eviction |
| `link()` to a name with the version number | Once that name is pruned, a paused writer's link succeeds. Checking afterwards is too late for a reader with a cached listing |
| `link()` inside a directory per version | Pruning takes two steps, and a writer that has already resolved the directory can link between them |
| **`rename()` of a head file whose name contains the version and a random swap identifier** | None known |

The rename consumes a name that never exists again, so pruning cannot affect it. The first swap renames
a prepared directory into position, which fails if a non-empty one is there.

NFS may report an error for a retransmitted rename that took effect. Each record lists the last 64 swap
identifiers, so the writer looks up its own. Beyond that history the outcome is reported as unknown.

## Verification

The tests interpose `rename()` to pause a writer across other swaps and to imitate a retransmission.
The store has not been run on a real NFS mount. It relies on close-to-open revalidation of directory
listings; a stale listing can give an old value, an error or a spurious failure, but no false success.

A swap of 80 KB, with its two `fsync` calls, took 12 ms (median of 200; maximum 20 ms) on ext4 on a
busy virtual machine.
