# Replication by replay

## Problem

With row strips at 48 GB, a machine sent 123 MB of diffs per step, and the step took 1.39 s against 0.06 s
for `halo`. Two rounds of work on the codec and the data path had not changed that, because the link is the
limit. A spike that sent only the pages that several ranks use made 26,000 to 30,000 steps per hour instead of
2,600, without any safety mechanism. [Shadows](shadows.md) reached 0.38 s, but needed a changed program.

## Design

A page is *unsent* from a commit without its diff until a log entry has its whole contents. The backup
rebuilds it from the checkpoint and input log of [automatic restart](automatic-restart.md). These choices
differ from the first plan:

| First plan | Built | Reason |
|---|---|---|
| A page becomes unsent after 8 barriers without another holder or writer | Any pinned page may be omitted, and the node decides at each commit | The pin already proves that no other rank has written the page. No history is needed, and the mode begins at the step after the audit. Eight steps with diffs would cost 10 s of a 240 s run |
| A commit that has missed a change of state is retried with the diff | The node encodes the missing diffs from the worker's memory | It maps that memory anyway. There is no retry protocol, and the input log has one record per commit |
| Another rank's fetch ends the state | Only a diff, a move, or the page's removal from the view does | The reader logs what it read, and the writer's replay still rebuilds the page. So the halo rows between the ranks of one machine are unsent too: 6 of the 8 strip edges |
| The copy into the primary starts at the commit entry | It starts at the acknowledgement | Local workers read the replica without asking, so an earlier copy would show them uncommitted bytes (I1). Another rank's diff for such a page waits for that acknowledgement |
| The restarted rank supplies its pages | A separate process without files does, beside it | A missing output file must lose a rank at most, never committed data. The audit is the same process |
| Pages are sent in windows when a rank falls back | They are appended in one event | The order of the log then is the whole argument for P1. It takes as much memory as one interval's diffs |

A snapshot that waits behind earlier seals could have seen a later unsent commit, since the copy does not
pass through the home's queue. Such a commit therefore waits for the reads that are queued.

## What went wrong

- The simulator found one defect in its first 3,000 seeds: a backup that had already freed a region stored
  resent pages of it. 30,000 seeds then gave two reports, both a flaw of the checker for reserved locks.
- On real machines every third audit failed with "the program handled signal 23". That was the library's own
  lease timer in the replaying process. Audits on one machine had ended before it fired.
- An audit first ran the user's command line, so a wrapper would have repeated its side effects in a healthy
  job. It now runs a stub, because the image contains all code.
- After a restart, the restore itself counted as an unreproducible event. Four ranks sent diffs until their next
  periodic checkpoint, and the job ran at 0.45 s per step. An event during set-up had the same effect. A rank
  now takes a checkpoint at once after a rare event, and otherwise after 16, 256 and 4,096 commits with events.

## Where a step's time goes

Rows at 12 GB on 16 four-core virtual machines, median step of 110 to 400 steps, in ms. The machines'
speed drifted by 10 ms and more within minutes: `halo` took 35 at first and 47 later. So only alternating runs
count, and a difference below about 8 ms is noise.

| Change, alone | With | Without | Verdict |
|---|---|---|---|
| The mode itself | 84 | 750 | Kept |
| Copy threads in `SCHED_IDLE`, separate runs | 74 | 85 | A wrong conclusion |
| The same, switched every 3 s within one run | 92.1 | 93.2 | No gain |
| Workers in `SCHED_IDLE` too | 80 | 85 | No gain |
| Copy threads yield after each block | 100 | 85 earlier | Dropped |
| No copy at all, which gives wrong results | 94, 100 | 97, 90 | The copy is hidden |
| Copy with non-temporal stores | 88, 89 | 97, 90 | Within the noise; dropped |
| Fetch the dry gaps of each row, so that extents become huge pages (commit `4dab229`) | 102, 102 | 100, 95 | Dropped: the first steps also took 2.5 s longer |
| Stream the diffs of a strip's first row after 3 ms | 88, 99 | 96, 87 | Kept: that rank's first acquire fell from 7.4 and 8.2 ms to 6.0 and 6.3 |
| Copy up to 4 pages on the protocol thread | | | Kept: on the slowest rank a critical section had waited up to 41 ms behind the bulk copies, and now takes 1 to 4 |

The guess that write protection comes next was wrong at this size. `mprotect` takes 3.3% of the processor
time and the copy 9.2%, but huge pages did not shorten the step. On the rank that arrives last, a step of 88 ms has:

| Part | ms | Roofline |
|---|---|---|
| Computation with write faults, on the slowest machine | 45 to 55 | `halo`'s whole step, 45 |
| Two acquires | 10 to 15 | 2 round trips, 4 |
| Three commits | 14 to 18 | 2 round trips, 4 |
| The library between these calls | 5 | |
| The barrier | 1 to 5 | 1 round trip, 2 |

So a round trip of 2 ms takes 4 to 7 on that machine, whose four cores also run three computing workers, the
copy and the network's tunnel. [round-trips.md](round-trips.md) has their number.

### A factorial experiment

Separate runs cannot resolve less than 8 ms on these machines. So one run of 2,300 steps on 16 machines switched six
changes at random every 1.2 s, by a hash of the clock that all nodes share. A regression over 180 such periods, with a
moving baseline for the drift, has a standard error of 1.3 ms. The step took 96 ms, and `halo`'s 36 to 40.

| Change, alone | Step, ms | Verdict |
|---|---|---|
| Omit 15/16 of the copy into the primary, which gives wrong results | -13.0 | **The copy is not hidden**, contrary to the table above |
| [Early arrivals](round-trips.md) | -2.7 | Kept |
| CUBIC instead of BBR | -1.1 | No gain |
| Copy threads in `SCHED_IDLE` | -0.1 | No gain |
| Copy with non-temporal stores | +1.8 | No gain |
| Idle-priority threads that spin, so that no virtual processor halts | +10.6 | Slower; the four probably share cores or a quota |

The copy takes 0.6 to 0.8 times the kernel's processor time, and is the largest cost after the round trips. It exists
only so that a fetch of an open page has the committed bytes. Without it, such a fetch would wait for the owner's commit,
and need a local replay whenever the owner waits for the reader's lock. That design is not built.

### The slow first acquire

In some runs, one or two ranks at the edge of a machine waited 35 to 65 ms in their first acquire. TCP's congestion control
was the suspect, wrongly. A trace showed the wait in every second step, so it followed the time levels, and it ended
after 130 steps. The neighbour's first read-ahead had cached some MB of those strips. It dropped them within a few
steps, but the writer sent their diffs for 64 more intervals. It now tries to omit them again after 1, 2, 4 and so on.
With 100 ms links, that alone took `staged` from 7.2 to 6.2 round trips, because the diffs had also overflowed a TCP window.

### The final read

A rank that reads its whole strip fetches the dry ends of its rows, which it never accessed. Read-ahead took that for one
long stream, overshot into the next strip by up to a third, and logged those pages. A stream's batches now grow anew
beyond the last page that the worker holds. With 4 local nodes, the input logs of a short run fell from 417 to 262 MB,
and the final read from 0.33 to 0.27 s. On 16 machines it fell from 1.2 to 1.4 s to about 0.8.

What remains is allocation. Reading a hole of a memory file allocates a page, whereas `halo`'s anonymous memory maps the
zero page, and these machines provide fresh memory at 250 to 600 MB/s. An anonymous mapping over each run of zero pages
would avoid it, but every change of protection would have to undo that first.

## Results at 48 GB

The first series, at commit `6b7e976`; [earlier-performance.md](../measurements/earlier-performance.md#both-replication-modes-at-commit-6b7e976) has its runs.

| Case | Required | Goal | Result |
|---|---|---|---|
| `buffered` rows, steps per hour / diffs | 8 | | 10.0; diffs ran once, for 600 steps, on other machines |
| The same / `periodic` | 0.7 | 1.1 | 0.91, 0.92 and 0.93 |
| `staged` as a plain program / its `periodic` | 0.6 | 1.0 | 0.73, 0.74 and 0.78 |
| One machine destroyed: the stall | 60 s | 30 s | 19.3 s, and 21.8 s on earlier code |
| Bytes sent / diffs, with checkpoints | 0.05 | | 0.025 |
| Launch to the first step | 8 s | | 4.9 to 5.4 s, and 7.4 s with diffs |
| Final read | 1 s | | **Missed:** 1.3 to 1.5 s, against `halo`'s 0.13. It was not profiled |
| Round trips of `buffered` and `staged` | 6 and 7 | | **Missed:** 6.4; and 6.8 to 7.3 |
| Tiles and columns at 12 GB, time / diffs | 1.05 | | 0.88 to 0.95, within the machines' drift. OpenMP was not timed |

The goals against `periodic` are missed. The roofline is `halo`'s step of 65 ms, and the step takes 120. The table above
has the parts at 12 GB: most of the difference is round trips on a machine whose cores are all busy.

The hosting service lost one machine during a run of `staged`'s `periodic`, which was repeated on its replacement.

### The second series

Commit `ee4c87a`; [docs/design/performance.md](../../docs/design/performance.md) has the runs. Three groups of 64 machines ran at once to
save time, two of them with saturated links. That was a mistake: every system was slower than in the first series
(`periodic` 300 s against 246), and the noise hides the changes. Two alternating pairs of 312 steps gave median steps of 132
and 146 ms with the earlier code, and 123 and 187 ms with the new.

| Case | Required | Result |
|---|---|---|
| `buffered` rows, steps per hour / diffs | 8 | **Missed:** 6.4, across two groups. Prediction made diffs 20% faster |
| The same / `periodic` | 0.7 | 0.87 (medians) |
| `staged` / its `periodic`, one run of 600 steps | 0.6 | 0.69 |
| One machine destroyed: the stall | 60 s | 23 s |
| Bytes sent / diffs | 0.05 | 0.035 |
| Launch to the first step | 8 s | 4.2 to 7.4 s |
| Final read | 1 s | **Missed:** 1.1 to 1.4 s after 2,000 steps. After 312 steps it took 0.83 and 0.85 s, against 1.4 and 2.6 s with the earlier code. The difference between the two lengths is unexplained |
| Round trips of `buffered` and `staged` | 6 and 7 | 5.4 and 6.2, [on one machine](round-trips.md) |
| An OpenMP program, time / diffs | 1.05 | **Missed:** 1.14 |

The OpenMP program is a nonlinear Jacobi iteration on 4 machines, each with one rank, four threads and 268 MB. It falls back
to diffs. At first 40 steps took 80, 81 and 96 s against 50, 58 and 60 s, because this mode turned prediction off for the
whole job, and took one more checkpoint. With prediction for shards without unsent pages, 100 steps took 93, 106 and 124 s
against 84, 92 and 95 s. The checkpoint after 16 commits remains, with 5% of the bytes. In the slowest pair the mode sent
fewer bytes than diffs, so the links' drift explains a part.

The default mode's targets, from the same series:

| Case | Required | Result |
|---|---|---|
| Rows, steps per hour / `partner` | 5 | 5.0, against 8 steps of `partner` |
| Rows, bytes per machine at step 600 | 75 MB | 61 to 79 MB on eight machines |
| Tiles, step | 1.8 s | **Missed:** a median of 2.2 s and a mean of 2.8. At the end a machine sent 126 MB per step, without prediction, and steps took 5 s. Whether the links had slowed was not established |
| Columns, step | 5 s | **Missed:** 11.2 s. The protocol thread needs 6.7 s, and the link about 4 |
| Columns, launch to the first step | 30 s | **Missed:** 50 s |

[processor-time.md](../measurements/processor-time.md) has the other two, which are missed.
