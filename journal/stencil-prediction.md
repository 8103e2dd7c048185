# Stencil prediction of diffs

## The problem

With strips of rows at 48 GB, a machine sends 123 MB of delta records per step, and its 90 MB/s link
sets the step time. A delta record sees only its own page and twin. A least-squares prediction from the
3x3 neighbours in all arrays, and from the arrays that the same commit has already changed, halved the
records in an offline probe. Without the same commit's arrays the ratio was 0.68 instead of 0.43: they
reveal exact relations, such as the continuity equation and copies.

## Where to predict

| Option | For | Against |
|---|---|---|
| A third kind of record, made by the worker (not built) | One encoding and one decoding | A record depends on other pages. Every change of an input, restage, shard copy and push must convert its dependents, and a mistake corrupts a backup |
| **Transcoding between the nodes** | The logs, recovery and the simulator are unchanged. A mistake costs a resend | The primary also decodes the original, and the backup also encodes it |

The backup rebuilds the *original record* and checks its hash. A hash of the decoded page would not do: if another
writer had changed a twin, both ends would agree on a wrong page. Because the protocol receives the original bytes,
neither end needs to lock its inputs. Batches follow offsets, not the log's order; the backup already reorders entries.
The prediction uses no FMA, so that SSE2 gives the same bits.

## Sizes

Relative to `DeltaEffort::smallest`, for windows of 8 to 18 blocks per array. Every diff was reproduced.

| Data | Ratio | The probe, without window edges |
|---|---|---|
| Flood, `buffered`, interior strip, step 20 and step 600 | 0.58, 0.46 | 0.60, 0.43 |
| Flood, `staged`, step 600, both commits | 0.56, 0.43 | 0.48 together |
| Flood with waves everywhere | 0.53 | 0.53 |
| Nonlinear finite volumes (stride found: 808 for 811) | 0.79 | 0.77 |
| Gray-Scott reaction, `double` and `float` | 0.48, 0.48 | |
| The same as an array of structures | 0.98, so unused | |
| Linear diffusion | 0.04 | |

On an overloaded machine a core encodes 0.3 to 0.4 GB/s of pages, decodes as much, and searches a model in 0.5 to
1 s. The probe, which does not transcode, reached 0.5 and 0.9 GB/s there.

## Wrong guesses

- **Samples from the whole window.** At its ends the neighbouring rows' new values are missing. Those outliers hid the
  exact relations: 0.58 instead of 0.46. The search now samples the middle half.
- **Reusing the first search's stride.** The first interval initializes the arrays and has no stride. It is now
  skipped, and a known stride is only a candidate.
- **A model from any window.** Short windows gave models with ratios of 0.73 to 0.85 on real nodes. Searching only full
  windows, and keeping the previous model if it is better, gives 0.50 to 0.71.
- **`Transport::get_bulk_backlog_seconds()`.** Its rate is a decaying maximum over 2 MiB. With both directions
  saturated it reported 90 MB on a 90 MB/s link as 60 ms, and whole steps went unpredicted. `LinkMonitor`
  measures over 250 ms of backlog. The choice of `DeltaEffort` still uses the transport's rate.
- **A backlog rule alone.** With slow encoders the link idled while the last batches were encoded and decoded. Entries
  now bypass a busy encoder when the backlog ends, and the last ones stay unencoded.

## On real nodes

Two full-size nodes with strips of rows and 90 MB/s links, steps 13 to 50, on 32 cores with a load of 70 to 190. Each row
is one run. Checksums were equal among runs of equal length, and the reported node resent no diff.

| Build | Step, s | Sent per node and step, MB |
|---|---|---|
| No prediction | 1.04 | 89 |
| Prediction by the transport's backlog, load 110 | 0.92 | 70 to 73 |
| Final rules, load 190 | 1.16 | 75 to 76 |

The load, not the link, sets these times: a batch took 140 to 410 ms to encode, so fewer than half of the bytes were
predicted. Prediction added about 0.5 CPU-s per node and step.

At a load of up to 530, 34 of 37 fault jobs with bulk commits passed, most of them with prediction forced on. The other three
exceeded their limits for progress. They have not been repeated on an idle machine. Of the fault suite only two tests ran to
their end: one passed, and a flood test under kills failed once, for an unrecorded reason, and passed once.

## What is left

- Repeat those three jobs, and run the fault suite and clang-tidy.
- Time it on machines with free cores, at several link rates. The limit of 250 MB/s comes from an emulation, which gained
  28% at 165 MB/s and nothing at 410 MB/s, with half of this codec's processor time.
- Arrays of structures need coefficients for each field, and several arrays in one region are not found.
- Shared pages have masked records, which are not predicted.

## Applying diffs in the background by bytes

With tiles, most diffs have at most four pages, and the protocol thread applied those itself. It now does so only
up to 256 bytes. On two full-size nodes with 90 MB/s links, a step took 1.78 to 1.82 s instead of 1.89 to 2.01 s at a05858c.
