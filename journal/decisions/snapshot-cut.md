# Each live rank makes one cut for a snapshot

## The problem

Nine findings had one cause. A snapshot took the regions and the log's size at the barrier's release, the checkpoint when the rank next waited, and
the stream offsets later still. A stop held only the departure from the barrier. Whatever a rank did in between was repeated, lost or garbled by the resume.

## The rule

A rank waits at one point after the release while its node takes everything, and in a stop it stays there.
[The design](../../docs/design/process-snapshots.md#images) has the details. It replaces the flag for a file that was changed since the arrival, the log
that the node opened at the release, and the polling for delivered output.

| Question | Choice | Rejected |
|---|---|---|
| When does the wait end? | At the barrier's grant, so the cut needs no flag for a stop, and a cancelled stop or a new epoch needs no message | A reply that depends on the stop |
| Must the worker send its log first? | No. Each output has already waited for its record, so the image is what a crash there would replay | A round trip to the backups |
| How do other threads stop without a checkpoint? | Their first output needs the worker's mutex, which the cut holds | A suspension, which makes idle threads count as active |
| Regions after the release | The manifest gains them | A cut before each request, which races with the release |
| The launcher's acknowledgements | Only that of a cut waits for the write | Delaying all: a slow reader would block every checkpoint |

## What the first design missed

- A rank that stays at its cut can hold a file lock, or be about to create a file for which another rank polls. That rank never reached its own cut, and
  the stop hung. Hence the cuts before a blocking lock and after 5 s.
- A snapshot recalls exclusive pages after the release, and a waiting worker answers no recall. The cut returns them first (from reading).
- Outputs before a cut of the log [left the resumed rank unprotected](../bugs/resumed-rank-lacks-checkpoint.md) for one step.
- A thread's write before the cut [marked the journal](../bugs/stopped-rank-continues.md) for the wrong barrier.

## Cost

Two ranks on two nodes of one machine printed a line in each of 800 steps to a file, with 14 to 18 snapshots per run. The machine had a load of
about 100 on 32 cores. The runs alternated, and the new build also has the other fixes since the previous release.

| | Previous release | With the cut |
|---|---|---|
| Fifth longest barrier, a snapshot's pause | 13.5, 19.4, 23.3 ms | 23.3, 36.2, 44.5 ms |
| Longest barrier | 21, 27, 28 ms | 40, 56, 212 ms |
| Median barrier | 0.96, 1.17, 1.51 ms | 1.15, 1.65, 1.50 ms |
| A logged `pread` | 4.1, 4.1, 4.0 µs | 3.9, 4.5, 5.2 µs |

The pause now includes a round trip to the launcher and its `fdatasync` of the output. A snapshot also waits for the end of a replay. At full size the pause was that of the
rank's pages, which [the cut no longer writes](snapshot-traffic.md).

## The check

A random program printed incomplete lines, appended to files under `flock`, and created and freed regions, inside and outside split barriers. Each job
was stopped up to 26 times, with a crash before or during about half of the stops. Of 27 jobs, 22 were exact with status 0, one was unverified for an
interrupted `flock`, and four lost a rank by the bug above. None ended with 0 and a wrong line or file.

## What remains

If a node fails between the manifest's publication and the job's end, a new epoch may let the ranks run until that end is recorded. The resumed job
would repeat their lines (from reading).
