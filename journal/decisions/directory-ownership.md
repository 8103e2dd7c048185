# Owning a directory without file locks

## Problem

A rollback took an exclusive `fcntl` lock on the undo journal, and a launcher a `flock` on its run directory. NFS with `nolock` or
`local_lock`, Lustre with `localflock` and most FUSE file systems grant such locks on every host at once, and NFS keeps `flock` on a
directory local in any case. A job then resumed beside its running predecessor, both wrote the outputs, and both exited with 0. The tests get
that behaviour on one machine by replacing the lock file.

## Options

| Option | Outcome |
|---|---|
| Test whether locks reach other hosts, and refuse otherwise | Not built. The successor's hosts and mount options are unknown, and it refuses common file systems |
| A heartbeat that the successor only watches | Not built. A suspended predecessor wakes and writes |
| A timestamp in a file | Not built. It compares two clocks, and an NFS client may read a cached one |
| The successor writes a revocation, which the owner polls | Not built. A mistaken second start would end a healthy job, and the poll may be cached |
| A check of the lease in the trap of each output | Not built. A hung directory would stall only ranks with outputs, but a pause between the check and the call is unfenced |
| **The owner renames a file, and the successor unlinks the name that it has seen for one lease** | Chosen. Both are changes, so the server orders them and no cache answers. The workers' [lease timers](fencing.md) take the earlier of two deadlines |

Each file has a directory of its own, because a listing can miss a name during its rename, whereas `rmdir` fails reliably.

The file lock stays. Where it works, a suspended job keeps its directory as before. A record names the boot ID and the inode of its lock, so a successor
on the same host does not wait for a killed owner.

## Costs

- One rename per second and node with ranks, from the first snapshot with images on.
- A resume on other hosts after a crash waits 4.1 s. A stop removes the records.
- A snapshot directory that hangs for over 3 s now stalls ranks without outputs too. [A later fix](../bugs/hung-snapshot-directory-ends-job.md) limits that to nodes whose ranks may change files.

## Mistakes

- The launcher first renewed its record on a thread. On a frozen file system that thread blocked the process's exit, which
  `frozen_run_directory_blocks_exit` showed. A child process now holds the record.
- Removing expired records was not enough: a spare of the old job has none, and could take one beside the successor. The successor now
  leaves a mark with the old job's ID.
- The lock was taken in the background when a snapshot began, and an error was only logged. It now precedes the image.
