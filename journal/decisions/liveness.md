# Liveness under load

## Problem

Heartbeats shared the protocol's thread and its control connections. A handler whose length grows with
the data therefore looked like a failure: a commit of 3,000 MiB to one home, and freeing a region of
4,000 MiB, each evicted a healthy node at the default timeout of 2 s. The accidental benefit had to stay:
a node whose protocol thread hangs was evicted.

## Options

| Option | Outcome |
|---|---|
| Split the long handlers | Not built. Every new loop over blocks would bring the fault back |
| Heartbeats over UDP | Not built. It needs its own authentication, and says nothing about the TCP path |
| All sockets on one I/O thread | Not built. Every lock message would cross threads twice |
| A second transport on its own thread, sharing the port through a marker byte | Chosen. The protocol's path is unchanged. It costs two threads, and a connection per ring and tree neighbour |

Three couplings remained after the move.

- **Back-pressure.** A stalled link whose peer answers probes counts as failed after 10 s. Probe replies
  now say whether the protocol thread is busy, which restarts that time, and a busy node ignores its own
  stalls.
- **Hangs.** Processor time cannot tell a loop that spins from one that works, and a limit on a handler's
  length is the original fault. The thread therefore counts block accesses, messages and handlers. Calls
  such as `munmap` cannot count, so the hang timeout grows by 2 s per GiB, about eight times what
  releasing memory took. An endless loop that keeps accessing blocks is not detected.
- **The allocator.** All threads share one arena, and `malloc_trim` holds its lock. glibc cannot reserve an
  arena for one thread. The large free chunks are now allocated and released with `madvise` first.

| Trimming 4 GiB, three runs | Longest `malloc` of another thread | The trim | A second trim |
|---|---|---|---|
| `malloc_trim` | 981-1,018 ms | 0.98-1.02 s | 0.1 ms |
| In chunks of 1 MiB | 5-8 ms | 0.68-1.04 s | 22-37 ms |

## Measurements

Evictions of healthy nodes, on one machine with 32 cores and other load; single runs. The flood runs had
8 steps and `--failure-timeout 0.5`, a quarter of the default.

| Job | Before | After |
|---|---|---|
| One commit of 3,000 MiB, 3 nodes | 1 (25 s in all) | 0 (14 s) |
| Freeing 4,000 MiB, 4 nodes | 1 | 0 |
| Flood, `columns`, 2,250 MB on 3 nodes | 2, and no result in 100 s | 0 |
| Flood, 2 GB, `--initialize-on-rank-zero` | 1 | 0 |
| Flood, 3.5 GB, one of 4 nodes killed | 0 | 0 |
| Flood, 2,250 MB, `--shadows always` | 0 | 0 |

The last two did not reproduce the evictions that had been seen on separate machines.
