# Messages of any size

**Problem.** The transport refused a message above 256 MiB by ending the node, and these follow the program or the job:

| Message or record | Grows with |
|---|---|
| `BarrierArrive`, `BarrierRelease`, `RecoveryReport`, `RecoveryEnd` | Reductions and broadcasts, path uses, proposed moves |
| `LogAppend` with a commit, a restore or a move; `CopyStart` | A rank's contributions, locks, path uses and unsent pages; the home map |
| `RecoveryStart`, `MigrationPrepare`, `FirstWritersReply` | The home map and the regions |
| `ReplayEnd` | Held and orphaned locks |
| `SnapshotParts`, and the snapshot service's messages | Files and blocks |

Splitting each would need a protocol for each, and a higher limit would only move the failure. The frame encoder instead cuts any payload above 2 MiB into fragments, which
the decoder joins. Sequence numbers, acknowledgements and resends still concern whole messages. A fragment is encrypted only when the socket has taken the previous one, so a parent
does not hold a copy of a large release for each child. The receiver copies such a message once more. Ordinary batches have up to 512 KiB, and are unchanged.

Two sizes remain. A worker's channel and input log have 32-bit lengths, so one barrier's results may have 2 GiB. A snapshot's manifest has 64 MiB, beyond which the snapshot fails and the job continues.

## Reductions

An exact sum had a vector of digits for each element. It is now one word: the only term itself, or the range and the first of its digits, with the others in a
second array. That is 8 bytes for a rank's contribution, and about 16 for a merged sum. The arrays are immutable and shared, so the many copies of a request or a release cost nothing.
The price is that a short contribution to a slot with a long array copies that array.

| Two local nodes, three alternating runs | Before | After |
|---|---|---|
| Barrier with 2 sums, µs | 164 to 218 | 139 to 240 |
| Barrier with 1,024 sums, ms | 7.6 to 8.3 | 4.5 to 5.0 |
| Barrier with a sum of 1 MiB, ms | 243 to 320 | 28 to 37 |

A root with 63 children would still receive 63 whole subtotals at once. Large ones therefore travel up slot by slot on the control lane, whose reader merges each before it reads on.

A node discards the arrays of a total if that, the stored contributions and the copies of the results exceed its memory limit. Reading such a result is an error. The barrier itself succeeds, because the library's
own scalars travel with it. A check in the contributing call was rejected: no rank knows the total, and a replay on another node would decide differently.
