# A contended lock passes on before its release is replicated

## The problem

A solver that adds to one global counter in each step took 3.0 to 4.6 s per step with 256 workers on 64 machines. Traces of 64 emulated nodes with 4 workers each
gave the parts of a handover, in round trips:

| Part | Round trips |
|---|---|
| The worker under the lock | 0.06 |
| Its commit, four per node | 1.14 |
| The grant on an open connection | 0.59 |
| The grant on a new connection: 494 of 767 in 12 steps | 4.23 |

The limit is half a round trip per node, and the critical sections.

## Early connections

The queue has a new order in each step, and 64 nodes have 2,016 pairs. `LockForward` now makes the transport connect to the successor, on all waiting nodes at once.

| Option | Verdict |
|---|---|
| An empty message opens the connection | Works, but wakes the peer in every step, and a failed peer would show as a stalled link |
| A stable order of the queue | Rejected: the lock would wait for late ranks. The connection limit evicts the least recently used connection, and the forward refreshes that time |
| A shorter handshake: TCP, TLS and the hello take one round trip each | Not needed. Only the first grant of a step can still meet one |

## Early release

[The design](../../docs/design/architecture.md#early-release) has the rules. Its alternatives:

| Option | Verdict |
|---|---|
| Within a node only | Gains about half as much, and needs the same witness entries |
| The library commits a rank's earlier writes before a contended acquire | Rejected: a dead holder's earlier writes would survive, against P4 |
| No limit of the pending suffixes | Slower. Each hop makes them pending again, so a grant grew to hundreds of kB |
| A second limit at the receiver of a grant | Dropped. A release that waits ends all pending suffixes, so the limit at the origin suffices, and a grant never waits behind a bulk log |

## Why it is the default

The condition is that no surviving rank, output, file or snapshot has ever seen a write that is later lost, and that P1 to P5 stay as they are. A pending write is in the
cache and the combined pages of the nodes that store its suffix, and nowhere else: homes apply and serve it only after the commit. These are the ways in which it can leave such a node.

| Way | Why it is safe | Evidence |
|---|---|---|
| A grant or a returned token, of any lock | It carries all pending suffixes | Simulator; `missing-forwarding` fails |
| A later commit, contributions and tiled arrays included | The witness entry precedes it in its log | Simulator; `missing-witnesses` fails |
| A surviving rank's private memory | Its node reports the suffix in every recovery | Simulator; `missing-restoration` fails |
| Standard streams, writes, renames and other changes of files | A protected rank waits for its log before each. A run of writes waits only at its first, but ends at each grant | Simulator for the request; `live_calls.cpp` and `write_run.h`, read |
| Sockets, pipes, shared mappings, outputs of other threads, `execve`, calls outside the allow list | The rank becomes unprotected first, and waits for its log. Later grants wait for a backup | Simulator; `log_state.cpp`, read |
| Subprocesses, and outputs after one | **The prototype was wrong here.** The rank keeps its checkpoint, but announces no further output. `OutputRequest::is_last` now tells the node | `EarlyRelease.GrantAfterASubprocessWaitsForTheBackup`; simulator |
| Unprotected ranks, `--restart phases` | A node with such a rank neither publishes nor shows pending writes | `Suffixes.AreNotShownToAnUnprotectedRank`, `EarlyRelease.RequiresCheckpoints` |
| Checkpoints and input logs | They count only through entries behind the witness entry | Simulator |
| Snapshots, their cuts and stops | They follow a barrier. Each arrival follows the acknowledgement of the rank's releases, and a rank that has arrived publishes nothing | Simulator |
| Exits | Status 0 follows the final barrier. Any other exit ends the job | |
| A worker whose node has died | It kills itself at the closed channel, before the output | `restart_controller.cpp`, read |
| A worker that has got `TDM_ERROR_UNAVAILABLE` | Its outputs do not wait, but the job has ended, and P5 already leaves its pending commits open | `node_runtime.cpp`, read |
| Messages to the launcher and the membership | They have no contents of pages | |
| Drains and moves | Their epochs publish nothing, and begin with a recovery | Simulator |
| Unsent and exclusive pages | The node copies them after the commit. A suffix has the inputs, so the replay ends after that commit | Simulator |
| A new region | It is an output, and the metadata shard gets the witness entries too | Simulator |
| Signals of conditions, timeouts of acquires | They carry no values, and may be spurious | |

P1 holds because a release still returns only after its own backups have answered, which then store all that it depends on. P5 holds as before: each acquire is confirmed by its
backups after its call began, and can return later, when those are no longer reachable.

Two outputs do not wait, and neither was exact before: a later write of a run whose data comes from a racing read, which the successor reports as a divergence, and the output of a signal handler that
has interrupted the library's writer of the call log.

### What the review of the prototype changed in the recovery

- **Restored logs had empty witness entries.** If the only node with two dependent suffixes failed after one of them was restored, that commit survived without the other. The first restored witness entry now
  gets all suffixes of the recovery. 43,000 seeds of the prototype had not reached this.
- **A drain could remove the nodes with a suffix** while only the new primary had its entries. The recovery now waits for their replication before it starts the copies.
- A first rewrite kept a child's report in the parent's lasting store. A report omits the suffixes of unchanged primaries, so a second failure could have restored a commit without its dependency. This was found by reading.

## Small suffixes

On 64 real machines at 48 GB, the prototype only went from 2.74 to 2.08 s. Each release also committed a strip of 92 MB, so its suffix had 15 to 19 kB, and the limit
made most releases wait. The worker also spent 0.5 to 10 ms under the lock on hashes.

| Part of the suffix | Change |
|---|---|
| The commit's input record, with a hash for each block | The worker hashes and logs its blocks while the acquire waits. The commit lists only the changes |
| Buffered input records | The acquire sends them |
| The commit's unsent pages, 12 bytes per block | **Runs of equal blocks failed:** dry cells leave zero pages, so all masks differed, and 2.8 kB remained at 100 MB per rank. The suffix now omits the pages that are already unsent |
| Refreshed halo pages of small grids, 8 to 37 kB of input records | A contended grant defers them to the barrier |

A message that tells later holders of an acknowledgement would end their pending suffixes sooner. It was not built: with 1 kB each, the limit of 16 KiB stalls a chain at most once in 16 handovers.

## The independent check

The tester of this part, a model, recorded 211 jobs with 796 faults, most of them in the middle of a chain of handovers. They had 375,488 updates, at least 173,931 early releases and 152 restored suffixes.
No commit was lost, repeated or partial, and all 29,837 output lines were exact. 53 reads saw a discarded write, all in processes that failed with its writer before any effect.
With all backups stopped, each of 52 kinds of effect waited or got no early grant. Only 21 of the jobs ran the landed code, and the others three earlier states of it. None used Fortran, Python or tiled arrays.

## Measurements

The final ones are in [global-lock.md](../measurements/global-lock.md).

The flood benchmark with `--global-counter` at 48 GB, on 64 real machines with 256 workers. These are single runs of 14 steps or so, on different groups of machines.

| Version | Median step, s |
|---|---|
| 98936ca6 | 2.74 |
| The prototype's early connections | 2.88 |
| Early release, with large suffixes | 2.26; 60% of the releases waited |
| With small suffixes, 1.35 kB on average | 1.20, and 0.92 with `--idle-polling always` |

In the last version, the longest wait for the lock was 3,316, 2,649, 2,119, 1,500, 1,672, 1,024, 446, 1,610, 1,746, 1,010, 478, 462, 472 and 486 ms in steps 1 to 14.

- In the fast steps, half of that time is inside the critical sections, whose median is 0.67 ms.
- The first step fetches the counter under the lock, for 1.2 s in all, because its page is not yet combined.
- The other slow steps match the intervals in which `DiffStager` omits the halo pages again, to learn whether another node still caches them. The node then encodes their diffs under the lock, and the suffix is too large.
  That happens after 1, 2, 4 and so on up to 64 intervals of a block, and then after every 64. Never trying again would keep the diffs of all pages that a neighbour has once read ahead.

The prototype on 64 emulated nodes with 4 workers each, a round trip of 4 ms and strips of 256 KiB gave each change by itself. These are the median steps of three alternating runs, in ms.

| Neither | Early connections | Early release | Both |
|---|---|---|---|
| 2,074, 2,030, 2,138 | 1,454, 1,448, 1,447 | 1,270, 1,236, 1,277 | 650, 658, 634 |

### Other jobs

Four emulated nodes with two workers each, a round trip of 8 ms and 400 MB, on four cores of a loaded machine. The figures are the seconds of 52 steps in alternating runs, with equal checksums.
The new version also has other changes since b8a0036e.

| Job | b8a0036e | New |
|---|---|---|
| `--global-counter`; with `--no-early-release` 7.44, 7.65, 8.17 | 7.53, 7.76, 7.55 | 5.41, 5.17, 5.69 |
| Rows | 5.40, 6.33, 6.33 | 5.76, 6.33, 5.46 |
| `--layout tiles --tiled`, while the commit hashed some previewed blocks again | 6.62, 6.84, 6.89 | 6.84, 7.11, 6.99 |
| The same without that, in later runs | 7.58, 7.61, 7.02 | 6.95, 7.44, 7.66 |

### 1,000 nodes

**The target of two round trips per node, 3.4 s, is missed.** With one worker on each of 1,000 nodes on 250 machines and 4 GB, the first seven steps took 38, 21, 16, 14, 14, 12 and 9.5 s.
The first four of 98936ca6 took 39, 39, 22 and 28 s. A limit refused 5.7 of each node's 7 suffixes, and 0.8 releases were early. On 64 machines, six of these seven steps were slow too, for the reasons above.
No later step was measured, and neither was the cost of the timestamps of 1,000 nodes in each request and grant.
