# The fourth independent check

The tester is a model, and wrote none of the product. It first aimed at what the [third check](third-contract-check.md) had left out. It then read each change of
the protocol as it reached the main branch, aimed faults at it, and repeated the random jobs on that commit. The scripts are not in the repository.

## Method

Hosts were network, PID and UTS namespaces on one 32-core machine, with `tidemark node` and the job's own etcd. The load average was mostly 30 to 180. Half of the
jobs of up to 8 hosts had links of unequal rates. Most had 4 or 5 hosts, 4 to 10 ranks and two or three successive faults.

Each worker prints every ticket that it draws under a lock, every acknowledged release and every barrier, and compares each value that it reads with its closed form. A
checker then verifies the whole record. Seeds select strips, columns, tiled arrays, nested and timed locks, conditions, split barriers, the heap, freed regions, OpenMP and files.

The faults were crashes, `SIGTERM`, killed workers, pauses, partitions, one-way and single-link cuts, connection resets, drains, stops and power losses.
One cuts a node's outgoing links and crashes it up to 0.4 s later, so that it dies with commits that only some replicas have.

## Promises

| Promise | Check |
|---|---|
| P1, P5: an acknowledged release survives, and none is acknowledged falsely | Each lock's acknowledged tickets are distinct and below its final counter. Under `--restart phases`, outputs do not wait for the backups, so a cut-off rank's record counts too |
| P2: an acquirer sees its transitive past | Each lock carries a vector clock, and its holder reads every slot that the clock covers. Halos, far cells, hot bytes and reductions have their closed forms |
| P3, I1, I4: no unwritten or uncommitted byte | Writers first store a marker, which racing readers must never see. Ranks write interleaved bytes |
| P4, I2: a dead holder's writes vanish entirely | Up to 24 pages under a lock match its ticket, also for the survivors of a lost rank. Arrays that are updated in place show a repeated write |
| [Restart](../../docs/reference/restart.md): status 0 means an undisturbed job's output and files | Each line once and in order, appended files, and the serial checksum of the flood benchmark |
| [Replay](../../docs/guide/replay.md): `auto`, exclusive pages, the first and the last commit | 16 to 32 ranks; recalls under locks; an eviction of unsent pages in the middle of an interval; crashes in the first interval, and between `tdm_finalize_worker` and the end of the job |
| [Checkpoints](../../docs/reference/checkpoints.md): read-only mappings are stored once | Read-only tables that change, and are equal in all ranks, in pairs or within one mapping, under frequent checkpoints |
| [Tiled arrays](../../docs/guide/tiled-arrays.md): a wrong declaration ends the job | Late reads and writes, on other threads, after a restart, before a crash, and after `tdm_finalize_worker`. Shuffled meshes |
| [OpenMP](../../docs/guide/openmp.md): the fallback of `single` | Crashes before, during and after its timeout, and a second crash |
| [Stop and resume](../../docs/guide/stop-and-resume.md), [domains](../../docs/guide/failure-domains.md), [drains](../../docs/guide/drain.md) | Shared and node-local disks, with one erased. A rack is cut off. Under a private Slurm, `job.sbatch` has a drain and then nothing, a down node, a crash, a requeue or a stop |

## Finds

| Case | Found by | Result | Control | State |
|---|---|---|---|---|
| A worker is killed in the interval after a block's first deferred copy, at 9dcd1f10 | Reading | **Status 0**, with its uncommitted additions applied twice. Without any fault, a racing reader saw uncommitted bytes | The next interval, diffs, or the earlier commit | Fixed in 67c19267. Its author reported it in the same minute |
| A second thread adds an undeclared cell to a `long double` | Reading | **Status 0** | `double` | Fixed in 5c7b09a6 |
| After that fix, a correct program frees its tiled array and computes 0 / 0 as `long double` | Reading | **Status 0**, with 0 for NaN | The earlier commit | An error since 96fcb511 |
| Ranks with commit checkpoints move back to a node that has rejoined, while others wait for their lock or in a split barrier | A random job of 24 ranks | The job hangs after one pause or partition: 3 of 4 jobs with that workload | 4 of 4 were exact after the fix | Fixed in 85f4facf |
| A job on two hosts gets a third, and one of the two crashes 0.3 s later | A random job | The job waits for etcd, as it does on two hosts | None | A [known issue](../../docs/reference/known-issues.md) |
| A `single nowait` block polls for a later one, and the rank restarts in that region | Reading | Exact, after a stall of 60 s | A crash in a later step | A known issue |
| `--exclusive-pages` with writes inside split barriers | A random job | No snapshot has processes, so a resume is refused. That limit is documented | The default | One reason why the option stays off |

The random jobs had strips too small for deferred copies until the first find. With larger ones, 7 of 25 showed it too. So a workload must cross each new threshold of size.

## Jobs

They ran on a series of commits, from e713fc08 on. The last was ad294346, on which 16 random and 9 aimed jobs were exact. It differs by a help text from 13a4538a, on which 83 random and 5 aimed jobs were.

| Kind | Jobs | Outcome |
|---|---|---|
| Random | 452 | Exact. A fault that was due after the job's end was omitted |
| | 7 | Wrong, all at 9dcd1f10. Their seeds were exact after its fix |
| | 5 | Stalled, all at e713fc08: four in a move, and one without etcd |
| | 9 | Status 1, as documented: four had lost a rank on purpose, three failed during an `execve`, one had been warned of its memory limit, and one was the refused resume |
| Aimed | 141 | Exact, or ended by the expected check of a tiled array |
| | 4 | Wrong: the first three finds |
| | 6 | Unverified, also with diffs: a crash followed `system` or `pipe` in the same interval |
| `job.sbatch` | 6 | Exact |

## After the last change

The scripts ran once more on ad294346, and all 61 jobs were exact. Two others who had not written the code added:

- 72 seeded jobs against a model, aimed at deferred copies and the exit, after reading those changes. All were exact.
- Kills around a finalized rank's `execve`, raw exit and loss of protection. None repeated an effect with status 0.
- 16 jobs of Python and Fortran under the default replay, each with a killed node or worker. All were exact.

## Not covered

No job had real machines, NFS or added latency. The compaction of etcd was only read: a small record needs thousands of epochs to reach it.
The back-off under overload had one job, of 36 nodes on two busy cores. It survived the crash of one etcd member. After that of a second, etcd did not answer for 90 s, and the script gave up.
