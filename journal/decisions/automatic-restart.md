# Automatic restart: the worker

**Problem.** A real flood model ran on Tidemark after 71 added lines, but surviving a failure took 81 more
and a search for all its hidden state. The first attempt lost 4 of 7 maps with status 0. Checking
[phases](phases.md) could not make them safe: four kinds of mistakes passed silently, and the check that
compared a resumed step with the others failed three correct programs. With automatic restart all seven give
the exact result, and that check is deleted.

[process-image](process-image.md), [call-log](call-log.md) and [checkpoint-transfer](checkpoint-transfer.md)
describe the other parts.

## Design

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who repeats work | Only the failed rank, from its own log | A global rollback repeats every rank's work, and must undo their output |
| The library's state in an image | A session is kept. The engine, with its threads, mappings and twins, is abandoned and rebuilt | Restoring it needs the old node's memory and the same pins |
| What the log records | Each change of the view, applied at the start of its segment | Replaying faults in order fails, because read-ahead, streaming and eviction depend on timing |
| Detecting a divergence | A hash per block of opened pages. Other pages are write-protected | A hash of the diffs needs twins in the replay. One hash per commit cannot name the bytes |
| Where pages are hashed | In the encoder, while the page is in the cache | A prototype hashed at the commit: 7 ms on the critical path for 188 MB |
| When to take a checkpoint | A rank that is due raises a flag in a reserved reduction of its next barrier | Pauses at different barriers add up, because each delays all ranks. A new message would touch the barrier tree and its recovery; a reduction is already exact across failures |
| A second failure | The restored process appends a marker to the same log, so the old checkpoint stays valid | Waiting for a new checkpoint leaves a gap after every restart |
| The lease during a replay | The signal handler sets the timers again | A thread would call `malloc`, and shift the program's addresses |

An evicted page can return within its segment. If its hash is unchanged, the log only marks it valid.
Otherwise the replay sees the later contents from the start of the segment. That is harmless without a data
race, except for a page that was dirty at that start, so such a page is not evicted before the segment ends. The
first version gave up the rank's protection instead, and did so for every page that had merely been opened: the
bulk-commit workload met that in each job with a tight memory limit.

A rank that reads more than its memory limit holds fetches the same pages in every step. A page that equals its last
whole record since the checkpoint now only refers to that record, which the replay has mapped anyway. Four ranks with
256 MiB of private memory read 384 MiB six times under a limit of 640 MiB, on four busy cores, in alternating runs:

| | Seconds | Log of one rank | Peak disk space of its node |
|---|---|---|---|
| `--restart phases`, one run | 17.8 | | |
| Every fetch logged whole | 44.9, 31.7 | 2.3 GB | 7.2 GB |
| **References** | 16.8, 18.0 | 0.4 GB | 1.3 GB |

### A page that no replay had

One of 8,102 audits of a deterministic program reached `tdm_get_restart_count` where the log had `getrandom`. The
first guess was a lost or reordered call record. But no flush of the log begins at that `getrandom`, and the program
has one more query on its way there: in its report of a wrong word. So the calls were right, and the view was wrong.

A checkpoint lies inside a segment. The background evictor had dropped a page between the barrier's grant and the
checkpoint, and the program fetched it again afterwards, unchanged. The log only marked it valid, the checkpoint did
not have it, and the replay read zeros. An ordinary restart had the same defect, and a value that reached only
private memory would have passed unnoticed. Such a page is now logged whole, once. Forgetting its hash instead would
hide a racy refetch from the replay of the previous checkpoint, which shares the log.

The test postpones every checkpoint to the middle of a segment, with a barrier on another thread, and evicts on
both sides of it. Without the fix its first restart diverges.

### Timeouts after the last commit

Between its last commit and its last output, a restored rank runs live, and reserved locks make it read the same
values. But a reserved lock is granted at once, so a `tdm_try_acquire_lock` that had timed out succeeded, and the
output differed. With its history in ordinary files, the bulk-commit workload diverged in 7 of 37 jobs, all of which
poll locks. The grants after the last commit could tell the results, but several failed processes leave several
sequences. The call log already keeps exactly what precedes the last output, so the status is now a hint there.

### Wrapper scripts

`./solver result.$$; tar cf result.$$.tar result.$$` failed after a restart: the image keeps the first name, and the
script runs again with another process ID.

| Option | Drawback |
|---|---|
| Overwrite `argv` in the image | The program has copied it, or has files open under it |
| Give the script its old process ID | Needs namespaces, or a false `getpid` with which `kill $$` hits a stranger. `mktemp` still differs |
| Start in `main` if the arguments differ | Only for restartable programs, and it exposes the mistakes in phases again |
| Checkpoint the script too | Pipes and a whole process tree |
| Link whatever was modified under the old names | Walks directories, and takes other ranks' files |
| **At the exit, link the files that the program wrote to their new names** | Misses the files of subprocesses |

Links remove nothing, so a rank that still uses the old name is unaffected.

## Cost

Three nodes on one 32-core machine, with a load average of 60 to 85 from other work, so only the profile
and the sizes are precise. Runs alternate between `--restart phases` and `auto`. All checksums were equal.

| | `phases` | `auto` |
|---|---|---|
| `tidemark-bench --plain --scheme staged --size 564MB`, median step of 4 runs | 142, 165, 185, 199 ms | 151, 173, 185, 244 ms |
| Its processor time | 55 to 62 s | 53 to 59 s |
| Hashing and recording in its profile | | 1.8% of the samples |
| Its log | | 0.1 MB per rank and step |
| Columns, 128 MB, one run: step and processor time | 113 ms, 27.8 s | 137 ms, 36.1 s |
| Tiles, likewise | 57 ms, 17.3 s | 64 ms, 20.4 s |
| Release of a private lock, medians of 3 runs | 42, 47, 56 us | 53, 65, 65 us |
| Barrier | 138, 141, 162 us | 158, 168, 180 us |

Columns and tiles miss the target of 5%: most of their pages are shared, so the other ranks' changes travel
once more, to the backup's log.

The first checkpoint of `staged` has 9.7 MB and pauses for 8 to 45 ms. A later one has about 200 MB and
pauses for 0.25 to 0.38 s on average. With `--max-replay-time 1`, the step in which a node was killed took
3.4 and 3.8 s instead of 0.26, and the fullest node had 1.4 GB on disk.

## What failed

- **Loading a whole segment.** A rank that reads the whole grid under eviction names more pages in one
  segment than it ever holds. Its replay took a node to 331 MiB under a limit of 272. Pages now stay in the
  files until they are used, and unchanged copies are evicted again: 239 MiB.
- **One request per batch of system calls.** A polling loop collected 256 MiB of results, and the message
  ended the node. Batches are split, and count only with their last part.
- **`fork` deadlocked.** Its handler locks the library's heap, and the trapped call then allocated to tell
  the backup. An earlier handler announces the subprocess.
- **The restart count.** Raising it at the last commit makes a program diverge that printed it afterwards,
  so it rises once that output has been repeated. Keeping the last commit's value was wrong too: a process
  that killed itself "at count k" did so forever. Deriving it from the log's markers still lost a rank that printed it
  between two failures. Each result is now logged like a clock reading.
- **Giving up on an overdue checkpoint by time alone.** One long wait for a lock made a rank unprotected.
  It now also takes 16 commits without an opportunity.
