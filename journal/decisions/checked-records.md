# Fewer bytes for pages with several writers

**Problem.** Delta records needed a pinned twin, so pages with several writers got masked records: about 7 bytes
per changed word instead of 4.3. A node that held a page and was also the backup of its home got each change
twice, and its own diffs back. With column strips at 48 GB a changed word took 3.1 transfers.

## Checked records

A delta record depends only on the words that it changes. A checked record adds their 64-bit hash, so each
receiver can tell whether the record has the effect of the masked one. The first and the last changed word are
masked, because a neighbour may own their other bytes.

| Receiver | If it lacks the base |
|---|---|
| The home, before its log takes the record | It says so in the acknowledgement that the commit awaits anyway, and gets the masked record |
| A backup | Impossible: every replica converts a waiting record before another diff changes its base |
| A cache | It invalidates the page |

The worker encodes both forms, while the page is in the processor's cache. Two other designs were rejected
without being built:

- **The worker encodes again after a rejection.** It would have to reopen a commit, also in its input log, and the
  node's own cache would get records that cannot be repeated.
- **The home tracks which cache has which base**, as it does for pinned deltas. With several writers, nearly every
  cache has applied its own diffs first. The hash makes that bookkeeping unnecessary.

Outbox diffs stay masked, because they may reach their home after the writer has failed. So do writes to zero
pages, whose two forms would double the peak of staged bytes at the start.

## The backup as a holder

- **No echo.** A node keeps the diffs that it sends to a home whose backup it is. The log entry returns without them.
- **No second copy.** At a barrier, the home names the pages and a log index, and the backup copies the pages from
  its replica into its cache. Serving workers from the replica would save that copy, but a replica also changes
  between barriers, and lacks the node's own commits for a while. Small updates still travel as diffs, because
  early updates save them a round trip.
- **Homes.** A page moves to a writer whose backup also writes it. With 4 ranks per node, only the last two have
  such backups, so a shard may take 1.75 times its share, which covers seven eighths of the pages of narrow columns.

Backups on both ring neighbours would cover nearly all pages without that imbalance. But a failed node's
neighbours would each send four shard copies instead of one, in every layout. The backups therefore stay on the next
four nodes, and only their order is reversed. After a failure the new backups are elsewhere, and those shards lose
the gain.

## What each step gained

Megabytes that the busiest node sends per step, near step 15. Checksums were equal within each row.

| Job | Masked | Checked records | And the backup as a holder |
|---|---|---|---|
| `tiles`, 8 machines with 750 MB each; about 70 MB of these are the input log | 216 | 186 | |
| Strips of 64 columns and 1/16 of the rows at 48 GB, 6 local nodes, `--restart phases` | | 27.3 | 21.7 |
| Tiles of 1,027 columns and a quarter of their rows, 2 local nodes, `--restart phases` | | 24.9 | 23.5 |

The last job ran on links of 170 Mbit/s, a quarter of the users' rate, on a loaded machine. A step took 1.46 and 1.51 s
with checked records, and 1.32 s twice with the backup as a holder. The second build also had cheaper encryption and
containers. Rows of equal size took 1.27 s and 21.8 MB without prediction.

In the first job the links were faster than 120 MB/s, and checked records gained no time: 1.48 s before and 1.52 s after,
one run each. Without the input log it sent 104 to 115 MB and took 1.12 s, where rows sent 99 MB and took 0.65 s. Its
processor time was 1.6 times that of rows, and no function had more than 4% of it. The backup as a holder was not
timed alone on real machines.

## Mistakes

- **A lost write.** The conversion to a masked record compared its result with the home's page. The hash does not cover
  the edge words, so that page could already have an edge byte's new value, and the byte was dropped. An earlier interval
  that was applied later then overwrote it. The simulator's few cells per page rarely have edge words. The conversion now
  keeps these bytes, and a job with dense strips whose edges lie within words is among the tests.
- The first draft named the entries without diffs by their position in a message. [Prediction](stencil-prediction.md)
  splits messages, so they are named by log index.
- With the main writer as the fallback for a full shard, only 73% of the pages of a model of narrow columns had a backup
  that writes them. The fallback is now the writer with the least load.

## Not done

- Prediction from neighbouring cells covers no diff that has a checked record.
- A record of 64 words has about 50 bytes of headers, and its message about 40 more. Concatenating a worker's ranges before
  encoding them was 17% smaller in a probe.
