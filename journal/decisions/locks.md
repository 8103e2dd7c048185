# Lock handovers

**Problem.** A contended handover took 2.17 round trips on a 1 ms link and 3.45 on loopback, against
targets of 2 and 3. Throughput over many locks fell beyond 8 nodes on one machine, and a small critical
section took eight times as long after a 128 MiB strip. The method was a timeline of every message,
request and reply of every node, from a temporary patch of the node's event loop.

"Old" is commit `b557c46`, and "new" is `19ba028` with the change of `fe9a781`. Runs alternated.

## The holder was asleep

The protocol needs 1.5 round trips: the commit, and the grant. The timeline showed no fetch, which had
been the first guess. The rest was the holder: 220 to 330 us from the grant to its diff on the 1 ms
link, of which about 120 us were its wake-up. Workers and nodes polled for 200 us, and a turn in a
queue of four takes longer than that. On loopback a sleeping backup added up to 170 us more.

Both ends now poll for 20 ms after a lock request, if each worker has two cores (`c67f978`). The price
is processor time on cores that would be idle. Barriers keep the short duration.

| Handover, us; three runs on an idle 8-core machine | Old | New |
|---|---|---|
| Loopback | 212, 227, 234 | 97, 126, 128 |
| 1 ms link | 1,500, 1,971, 1,980 | 1,572, 1,685, 1,687 |

With only this change switched, on 14 cores of a busy machine: 282 and 260 against 134 and 134 us on
loopback, and 2.28 and 1.99 against 1.64 and 1.76 round trips at 1 ms.

Not built: a grant that is sent with the commit, and that the backup and the home confirm directly to
the next holder. It would take 1 round trip, but the next holder would have to complete another node's
interval.

## Many locks

The loss beyond 8 nodes was the machine's cores. On real machines the old code already scaled under
uniform choice. Medians of three, in operations per second, with 2 workers on each two-core machine
(so without polling) and a round trip of about 2 ms:

| Machines | Uniform, old / new | Zipf, old / new | One lock, old / new | Messages and bytes per uniform operation |
|---|---|---|---|---|
| 4 | 1,355 / 1,498 | 1,139 / 1,204 | 254 / 271 | 10.3 and 1,020 |
| 16 | 3,669 / 3,808 | 1,718 / 1,981 | 249 / 264 | 12.8 and 2,000 |
| 64 | 13,566 / 12,808 | 1,529 / 1,938 | 236 / 230 | 13.5 and 4,560 |

Vector timestamps and notices do grow with the nodes, but at 64 machines a request, its forward and its
grant cost about 120 us of processing in an operation of 9 ms. They were left alone. A timestamp has 12
bytes per writing node, so a program without barriers on 1,000 machines would send 12 kB with each.

### The fetch inside a hot critical section

Under Zipf's law the hottest lock limits the job, and its counter shares a page with 63 other busy
locks. A grant carried a page only if it had *every* seal up to the holder's own. Another lock's seal
nearly always came between the holder's fetch and its commit, so the next holder fetched, and waited at
the home for uncommitted seals: 3.3 ms in the mean, in a section of 7 ms.

P2 needs less. The holder's valid copy has all that its node knows of. It is therefore valid for the
next node too, if its base version is at least what that node knew *before* the grant. Such a *partial
image* is never the base of a barrier's patch. Of the handovers between nodes after a wait of over
40 ms, 87% fetched before (64 machines) and 27% afterwards (24 local nodes on the 1 ms link). Zipf
throughput on 64 machines rose by 27%, to 95% of the limit that the hottest lock sets.

The first version failed 7 of 8,000 simulator seeds. A node keeps only the newest notices of a page,
on the assumption that whoever has seen one has also fetched all older seals. A partial image breaks
that. It is now invalidated as soon as its node learns of any further interval.

| Other option | Why it was not built |
|---|---|
| The home sends the page to the next holder after the commit | 2 round trips, against 1.5 |
| The holder tells the next one to fetch early | About 2.25, and a pending fetch rejects the grant's image |
| Combine the page | Pages become combined only at barriers |

## A small critical section after a large strip

Only one cost is proportional to the strip. The backup's event loop takes 0.75 us per block (380 us
for 128 MiB) to move the committed diffs to the threads that apply them, and the next acquire's
confirmation waits behind that. The primary takes 1 ms for its part while the first lock is held. About
100 us more come from sharing the machine with the applying threads. The target is still missed. A
constant cost needs a backup that executes one log entry in slices, between later ones.

The benchmark had a flaw: half of its strip stayed homed at other ranks, because migration is limited
per rank. The strip is now a rank's own share of a region. That changed little: 841 us before, and 791
to 910 us after.

## The idle link at the end of a step

An acquire after bulk writes now requests the token at once, but takes the lock only when the backups
have acknowledged the diffs. Until then any other node can take the token, so no lock is held during
the transfer, and P5 is checked as before.

| `gigabit`, 4 nodes on 14 busy cores; step p50 in ms | 60% wet | 30% wet |
|---|---|---|
| Request after the acknowledgement | 25.1, 25.5, 25.1 | 15.9, 16.4, 16.1, 15.7 |
| Request when 300 kB remain (needs a hook in the replicator; dropped) | 24.9, 25.3 | |
| Request at once | 24.9, 24.9 | 15.5, 16.1, 16.0, 15.8 |

Together with polling, 2 nodes on an idle 8-core machine gained 0.5 ms at 30% wet, 0.8 ms at 60% and
nothing at 100%. With 4 nodes on 8 cores the difference was within the noise, and the ratio to the
roofline was 1.30, 1.24 and 1.16 (old: 1.30, 1.18 and 1.14).

The guess that messages make up the 4 ms was wrong. The chain has 8 round trips, or 0.9 ms. The link
also idles for 0.9 to 1.5 ms from the barrier to the first staged diff, and each critical section takes
0.15 to 0.3 ms in the worker. When cores are scarce, a worker or an event loop stalls for 1 to 3 ms
after the first release, which is when the threads that apply the strip start. Running those under
`SCHED_BATCH` gained nothing (31.1, 31.6 and 27.2 ms against 27.3, 31.1 and 28.0). Under `SCHED_IDLE`
other processes starved them (52.2, 47.9 and 26.3 ms).

The second lock's token is not requested early: the neighbour needs it first.

## Managers, and memory

Managers were hashed over the members, so an eviction moved about half of them. Lock state is rebuilt
in every epoch anyway, and the only cost was new connections in the first step afterwards; it was not
timed. They are now hashed over the ranks, so only those of a failed node move.

With ever-new lock IDs a node grew by 17%. It was the profiler's table of 8,192 locks, still filling at
the first sample. With 512 entries the growth is 1.6%.

A grant that arrives after its acquire was cancelled no longer installs pages. If the node has reached
a barrier meanwhile, an image from after it could hide the end of a subscription. This was found by
reading; the simulator has not produced the failure.

## Polling a free lock

A timed acquire failed as soon as its timeout had passed and its backups had answered, which is one
round trip. A remote token needs up to three messages. It stayed on the node for the next attempt, but
a second poller took it away first: two ranks that polled a free lock in turn never got it.

| Option | Assessment |
|---|---|
| Reserve the token for the next attempt | Not built. The attempt may never come, so the reservation needs a clock in the protocol, and delays blocking acquires |
| A minimum timeout | Not built. Every attempt on a held lock would take that long |
| The predecessor reports "held" when a request reaches it, and abandoned queue entries repeat that report | Not built. With many pollers the report outlives the holder |
| **Probe the queue when the timeout expires** | Blocking acquires send no extra message. A failure always has a holder or an earlier waiter as its cause, so the first waiter on a free lock succeeds |

The manager now keeps the order of the queue, at most one entry per node. A probe visits the requester's
predecessors from the nearest on, so it takes one message per abandoned entry; this was not measured
with many nodes. A probe that crosses the token is repeated. A paused node would delay the answer until
its eviction, so the worker cancels unconditionally 0.5 s after the call.
