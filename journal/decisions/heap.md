# The shared heap

## Problem

Any worker must be able to allocate and to free any allocation, and a failure must leak nothing that
was not committed. The second part is free if all metadata is in shared memory. The first is hard,
because a release commits *all* of a worker's writes: an allocator with an internal lock would
commit the caller's half-finished critical section, and break P4.

## Options

Only the last was built. The others failed on a counterexample.

| Design | Why not |
|---|---|
| One free list under a lock | The release commits the caller's writes |
| The same, with the release deferred to the caller's next commit | Deadlock: the holder waits for an application's lock, whose holder allocates |
| Per-rank arenas; the freeing rank keeps the block | No race, but a producer's memory drains to its consumers |
| The freeing rank marks the header; the owner reuses any block whose mark it sees | Wrong results; see below |
| Marks name the next barrier, and the owner waits for it | Right, but a program with only locks never reuses memory |
| A mailbox per owner, filled under its lock after a commit | Whether an allocation succeeds depends on timing, even after a barrier |
| **Marks name a barrier and a fresh lock** | Chosen |

The plain mark was the first idea. A racing read may return a committed mark while the owner's
copies of the block's other pages are older than the freeing rank's last writes. If the owner then
stores the value that its stale twin has, there is no diff, and the other rank's bytes survive. To
confirm this, a build without the owner's acquire, collecting at every allocation, ran the
`heap_queue` scenario (4 nodes, 8 workers) five times. Four runs ended with a worker's failure, and
`--check-races` reported 127 to 972 races in each. The real build reports none.

## Design

- The shared metadata is a 32-byte header per block. The owner's best-fit index is private, and a
  restarted rank rebuilds it by walking the headers.
- A free by another rank stores the number of that rank's next barrier in the header. If a release
  commits it first, the rank acquires a lock that nobody has used, stores its ticket in the header,
  and releases it right after the application's commit, when nothing else is uncommitted.
- An owner without a fitting block scans its headers. It takes blocks whose barrier it has passed.
  If that is not enough, it acquires the latest ticket of each freeing rank, which commits nothing,
  and holds these locks until just after its own next commit.
- The scan races with marks, so each is stored with its complement over zero bytes. A partial read
  never passes for a value.

A first version had one ticket per release. Two owners could then need the same lock, while the
first held it and waited for the second. Tickets are now per owner.

## The overflow area

All arenas were charged in full, and a rank could allocate only from its own. A rank that reads a whole
mesh therefore needed the job to have that memory once per rank. Arenas are now charged by their written
pages. Larger arenas alone would not do: an arena is homed at one shard, so one node bounds it, and 256
arenas of 8 GiB exceed the address space. Taking memory under a lock would commit, which heap calls must not.

A rank instead claims a part of one further region, whose homes are spread over all ranks. The claim is
the creation of a numbered region, which is already atomic, replicated, checked against the budget and
saved in snapshots. Claimed parts never return to other ranks.

## Cost

Three runs on a busy machine (load about 75 on 32 cores), 3 local nodes:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Allocate and free 64 bytes in the own arena | 1.4 µs | 1.4 µs | 1.2 µs |
| Critical section, median of 300 | 345 µs | 194 µs | 923 µs |
| The same with a free of another rank's block, alternating | 723 µs | 391 µs | 2,094 µs |

Such a free thus doubles an uncontended critical section. Issuing a ticket only every so many bytes
would remove most of that, but a stranded block could then make an allocation fail that the free
happens before. The exact rule was preferred. A request that acquires a lock's write notices without
holding it would let the owner's side commit nothing at all; the protocol has none.

Arenas are fixed, so one rank cannot use another's spare space, and the scan is linear in the
rank's live allocations, so an arena that stays nearly full is slow.

## A failed `tdm_map_heap` leaves nothing

The call creates three regions, and addresses are never reused. Arenas of exactly the whole address space
were created, their size record then did not fit, and no smaller heap could follow. The record was also
charged to the memory limit, with 1/4096 of an arena. Undoing the creation would need a barrier, so the
region directory reserves the other two regions from the creation of the arenas on, and the record is not
charged. A check by the worker alone would race with the regions that other ranks map.
