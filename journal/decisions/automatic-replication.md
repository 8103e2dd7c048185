# Choosing replication by replay automatically

## Problem

Replay is faster than diffs for row strips, but users had to select it, and it could end jobs that diffs would have saved. It also
ran two replays of a failed rank, and kept outdated pages on the backups.

## Decision

The first plan was to switch the existing mode on for plain programs. That mode changes the worker: a stricter filter, a trap for
`RDTSC`, more checkpoints, and audits. Each of these is a way to differ from diffs. They exist only because a *second* replay, without
files, had to compute the pages.

So the replay that restarts a rank now returns its pages, and `auto` leaves the worker as it is with diffs. A job in which no rank is restartable
or returns errors ends when that replay fails. Its pages are therefore needed only when the replay has produced and verified them.

The policy counts pages instead of timing steps, because steps on shared machines vary more than the modes differ. Its two constants,
64 pages per barrier and 4 diffs for a page that the node encodes, are estimates. **No step time, recovery time or peak memory of this mode has been measured.**

## Differences from diffs

| Difference of the earlier mode | State under `auto` |
|---|---|
| A restartable rank, or one that handles errors, outlives a failed replay and needs its pages | Such a job sends diffs. A pass over the tree finds one such rank |
| The stricter filter, the trap of `RDTSC`, the scan for `RDRAND`, extra checkpoints, and a different choice of commit checkpoints | Absent |
| The replay without files can fail where the rank's own succeeds | The rank's own replay returns the pages |
| The shard's copy waited for the replay, so a second crash during it lost the shard | The copy runs at once, with the checkpoint |
| A hung disk on the first of two backups ended the job | The rank moves to the other backup |
| Sending all pages at once needs memory | The node omits diffs only while it has that memory |
| Other ranks stand still during the replay, instead of until their next barrier | Remains; it costs time only |
| A failed replay ends the job at once, instead of at the next barrier | Remains; the status is 1 in both modes |
| A rank that has exited has no replay of its own | **Narrowed, not closed**; see below |

## The pages of an exited rank

A program may read shared memory after `tdm_finalize_worker`. Filling such pages with zeros after a crash was rejected, because that read would be
silently wrong. Sending them in the final commit closes the difference, but adds the transfer of the whole grid to every job.

A failed rebuild of such pages now ends the job only when a worker fetches a page. An independent test then found the remaining case with a
signal handler that opens a file, and a read after the final barrier. So a node also sends the pages 0.3 s after the exit, if the job still runs.
A crash before that transfer ends can still end a job that diffs would save, which is why diffs stay the default.

To close it, record the exit only once the pages are sent or all workers have exited. That needs another pass over the tree.

## Not built

- `alarm` and the other process-local calls still require a commit checkpoint. Replay resumes after one, but a call in every step selects diffs.
- Omitting the diffs of the first commit, a shorter pause of checkpoints, zero pages for the final read, and fewer round trips.
