# The channel between a worker and its node

## Problem

A lock handover crosses the channel several times, and a step sends most of a strip through it. The
node must never wait for a worker.

## Options

Median round trip of a 64-byte message between two threads, three runs, on a 32-core virtual machine at
a load average of about 50. Idle cores take longer to wake, which favours polling more than this shows.

| Mechanism | µs |
|---|---|
| Unix socket, blocking | 12.7 to 13.0 |
| Unix socket, polling | 6.7 to 6.8 |
| Shared memory and futex | 6.0 to 6.6 |
| Shared memory, polling | 1.0 |

## Decision

Sockets, polled for 200 µs when each worker has at least two cores. Shared-memory rings would save about
6 µs per request; a release took 112 µs and a contended handover 168 µs on two local nodes under the same
load. Sockets need no wake-up protocol, no flow control for large grants and no separate detection of
the peer's end, and the node's event loop already waits on descriptors. Rings are the next step if the
handover gets near that difference.

- Grants have their own socket, so one thread can wait for a lock while others fetch. A fetch can then
  overtake a grant, whose pages are invalidated instead of refreshed in that case.
- Diffs of 2 KiB or more are encoded in place into a shared arena of 4 MiB segments with reference
  counts. The lowest free segment is reused first, and segments that eight barriers did not need are
  freed. Smaller diffs travel in the socket, because one of them could keep a segment in use.
- Requests are buffered up to 128 KiB of diffs, so a small critical section sends its diff and its
  commit in one system call.
