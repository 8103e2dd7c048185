# Stencil prediction of diffs

## The problem

With strips of rows at 48 GB, a machine sent 123 MB of delta records per step, and its 90 MB/s link
set the step time. A delta record sees only its own page and twin. A least-squares prediction from the
3x3 neighbours in all arrays, and from the arrays that the same commit has already changed, halved the
records in an offline probe. Without the same commit's arrays the ratio was 0.68 instead of 0.43: they
reveal exact relations, such as the continuity equation and copies.

## Where to predict

| Option | For | Against |
|---|---|---|
| A third kind of record, made by the worker (not built) | One encoding and one decoding | A record depends on other pages. Every change of an input, restage, shard copy and push must convert its dependents, and a mistake corrupts a backup |
| **Transcoding between the nodes** | The logs and recovery are unchanged. A mistake costs a resend | The primary also decodes the original, and the backup also encodes it |

The backup rebuilds the *original record* and checks its hash. A hash of the decoded page would not do: if another
writer had changed a twin, both ends would agree on a wrong page. Because the protocol receives the original bytes,
neither end needs to lock its inputs. The prediction uses no FMA, so that SSE2 gives the same bits.

## Windows or stripes

The first version (`git show e2d8311:journal/stencil-prediction.patch`) encoded independent windows of 32 blocks per
array. A batch took 140 to 410 ms on a loaded machine, so it needed two rules against an idle link: entries bypassed a busy
encoder, and the last ones stayed unencoded. Each entry that was sent that way was a hole in its neighbours' inputs.

Now a batch is a *stripe* of 8 blocks per array, and names the earlier diffs that it reads, predicted or not. An array
that reads the next row of another one lags behind it. Edges cost nothing: 0.430 for the flood at step 600, against 0.46
with windows and 0.428 with stripes of 16. One rule remains. Whenever the transport has less than 10 ms of unsent data, it
gets the queued diffs that gain least. The flood's four arrays shrink to 0.73, 0.56, 0.24 and 0.05, so sending the first
one unpredicted loses only 8% of the original bytes.

## Sizes

Relative to `DeltaEffort::smallest`, offline. Every diff was reproduced.

| Data | Ratio |
|---|---|
| Flood, `buffered`, an interior strip of the 48 GB grid, steps 20 and 600 | 0.59, 0.43 |
| Flood, `staged`, step 600, both commits | 0.55, 0.42 |
| Nonlinear finite volumes (stride found: 813 for 811) | 0.80 |
| Gray-Scott reaction as an array of structures, `double` and `float` | 0.85, 0.72 |

An array of structures gains less, because a field cannot read the new values of the other fields in its page.

## Processor time

Microseconds per page to encode and to decode the flood at step 600, on a machine with a load of 50. Repeated runs differ
by up to a third, so only the large steps are certain.

| Change | Ratio | Encode | Decode |
|---|---|---|---|
| Stripes, with two fits per 2,048 columns | 0.429 | 13 to 19 | 7 to 9 |
| The same without any fit, or with one fit per row (neither kept) | 0.466, 0.465 | | |
| One fit per 4,096 columns in vector code, four features per pass, and no features that gain under 5% | 0.432 | 7.3 to 10.5 | 4.6 to 7.3 |
| The arrays alternate within a batch, and unchanged words are found in vector code | 0.430 | 5.9 to 6.4 | 5.0 |
| The last, with residuals in `DeltaEffort::fastest` | 0.432 | 5.4 | 4.7 |
| The last but one, with the workers' records in `DeltaEffort::fastest` | 0.430 | 4.5 | 3.5 |
| Both | 0.431 | 3.6 | 3.2 |
| Software prefetches of the next page (not kept) | | 6.2 to 6.4 | 4.8 to 5.0 |

The workers' records are 8% larger with the fastest effort, so they use it only while prediction saves a fifth of the bytes.
A search takes 0.1 to 0.3 s. It took 0.8 s while its `popcount` and dot products were compiled for SSE2 only.

## When to predict

A fixed limit of 250 MB/s fitted one processor and one ratio. Each model now measures its saved bytes per second of
encoding, and is used while the saved link time exceeds both ends' processor time per core. That is the break-even point
if the transfer keeps every core busy. A stripe is encoded during the computation only if the worker has staged the next one
too, so a link that keeps up with the bursts takes no time from the workers.

Four-core machines with 750 MB each. Their links varied between 100 and 350 MB/s. Each row is one run of 12 to 50 steps,
and runs of equal length had equal checksums.

| Job | Machines | Step without, s | Step with, s | Sent per machine and step |
|---|---|---|---|---|
| Rows, before the last three savings above | 4 | 0.90 | 0.75 | Only 7% predicted, so this is the link's drift |
| The same with `--predict-diffs always` | 4 | 0.90 | 0.93 | 57 MB instead of 98, for 1.35 CPU-s |
| Rows (`partner`: 3.32 s) | 12 | 0.68 | 0.60, 0.64 | 70 MB on the slowest links and up to 97 on the fastest, instead of 98 |
| Rows, without the rule about processor time | 12 | 0.68 | 0.70 | 70 to 88 MB |
| `staged` | 12 | 1.40 | 1.18 | 0.75 to 1.0 of the bytes |
| Euler equations, `double`, separate arrays | 12 | 0.97 | 0.93 | Ratio 0.84, so mostly refused |
| Euler equations, `float`, an array of structures | 12 | 1.30 | 1.04 | Ratio 0.69; 101 to 107 MB instead of 113 |

With `--replication replay` the service was off at first, which made a rank that falls back send 12% more than with diffs. It is
now off only for shards with unsent pages. With the first rule, steps took 73 ms by default and 70 ms with `--predict-diffs never`.

Two such nodes in network namespaces of an idle eight-core machine, limited by `tc tbf`. Median step in seconds, from
alternating runs: three pairs for rows, two for `staged` and tiles, one for Euler.

| Job | Mbit/s | `never` | `if-faster` | MB per node and step |
|---|---|---|---|---|
| Rows | 1,000 | 0.843 to 0.847 | 0.543 to 0.544 | 98, 62 |
| Rows | 2,000 | 0.480 to 0.484 | 0.448 to 0.459 | 99, 75 to 90 |
| Rows | 4,000 | 0.262 to 0.267 | 0.261 to 0.268 | 99, 99 |
| Rows | 8,000 | 0.247 to 0.260 | 0.248 to 0.263 | 99, 99 |
| Rows | No limit | 0.198 to 0.204 | 0.200 to 0.206 | 99, 99 |
| `staged` | 1,000 | 1.59 | 1.09 to 1.10 | A third less |
| Tiles | 1,000 | 1.32 to 1.33 | 1.33 to 1.34 | 147, 146 |
| Euler, `double`: arrays; structures | 750 | 0.80; 0.84 | 0.71; 0.83 | 72, 62; 75, 70 |
| Euler, `float`: arrays; structures | 750 | 0.55; 0.61 | 0.35; 0.59 | 48, 30; 54, 44 |

Four machines limited to 760 Mbit/s kept 0.82 to 0.97 s per step over 560 steps.

## Wrong guesses

- **Samples from the whole window.** At its ends the neighbouring rows' new values are missing. Those outliers hid the
  exact relations: 0.58 instead of 0.46. The search samples the middle half.
- **Reusing the first search's stride.** The first interval initializes the arrays and has no stride. It is
  skipped, and a known stride is only a candidate.
- **The transport's rate.** It was a maximum over 2 MiB. Behind the peer's own data, acknowledgements arrive in bursts, and
  it reported 90 MB on a 90 MB/s link as 60 ms. A window now lasts 0.5 s or 64 MiB, and covers all peers. Whether the link is
  about to idle follows from the unsent bytes, which acknowledgements do not affect.
- **Searches are free if no model is used.** With 8 nodes on 8 cores of one host, processor time held the rate under the limit
  for a search. Nothing was predicted, yet runs took 6 to 18% longer (2 nodes on 4 cores: 8% or more); no profile confirmed the cause. A job on
  one host now never predicts, the limit is 100 MB/s per core, and a refused model delays the next search by 16 to 32 times its duration.
- **A sweep without failures.** After a new rule about the backlog, 100,000 seeds passed without predicting a single diff,
  because the simulated link had none. The sweep's test requires the branches, and noticed.

## What is left

- Shared pages are not predicted, so tiles and columns gain nothing. The probe's *Index* predictor would give 0.69 to 0.87.
- Several arrays in one region, and the planes of a three-dimensional grid, are not found.
- An older version of each array would give 0.40 instead of 0.48 in the probe, for 0.8 GB per machine.

## Applying diffs in the background by bytes

With tiles, most diffs have at most four pages, and the protocol thread applied those itself. It now does so only
up to 256 bytes. On two full-size nodes with 90 MB/s links, a step took 1.78 to 1.82 s instead of 1.89 to 2.01 s at a05858c.
