# Deterministic OpenMP regions

## The problem

A replay cannot repeat the order of threads, so each commit after a second thread had run took a commit checkpoint. The aquifer example needed
32.8 s with two threads and 2.29 s with one. With 256 MiB of private scratch arrays, a step of a stencil took 3,734 ms instead of 41.

## Options

| Option | Result |
|---|---|
| Track the changed private pages | Rejected for this purpose. Even with free tracking, 256 MiB take 3.4 s on a link of 80 MB/s (calculated) |
| Omit the pool's threads from the checks, and change nothing else | Replays diverged in all four jobs of a prototype |
| Log the results of reductions, and store them in the replay | Unsound: it mixes the private states of two executions |
| Fix the schedules, and order the synchronization | Chosen. It logs and sends nothing, so the roofline is the single-threaded rank |

A replay whose visible effects equal the recorded ones is a legal execution, and every effect is compared. A missed source of nondeterminism
therefore costs a job, but no wrong result. [The guide](../../docs/guide/openmp.md) has the rules.

## Choices within that design

- **Decoder.** Zydis is not on conda-forge, so it is Capstone. Its library has 6 to 9 MB, which every checkpoint would contain. A plugin links it statically,
  and is loaded only while an object with the bytes of an atomic instruction is scanned. Vector instructions are measured as a `MOV` with the same operands,
  because Capstone 4 lacks much of AVX-512. The test against `objdump` passes with versions 4.0.2 and 5.0.9.
- **Sites of four bytes.** The prototype used `HLT` and two signals: 41 µs for an empty region with a reduction, instead of 3.8. Moving the next instruction
  into the stub fails if a jump table targets it. The jump instead shares its last byte with that instruction, and the stub is mapped where the jump then points.
- **Many atomic operations.** The prototype let a thread keep the turn after 1,024 of them, which serializes the loop. Now the phase becomes unordered after 2,048, and
  costs the commit checkpoint that it had before.
- **The allow list.** Each imported function of the runtime without a wrapper gets a stub that ends the order. A check at load time would also punish code that never runs.
- **The pool's start.** An early pool can hang a forked child. Treating the start as an event cost one checkpoint of all private memory: a loop with 256 MiB
  took 3,599 ms with two threads and 1,559 with one. A replay now creates the pool itself (1,177 against 1,647 ms, single runs on a loaded machine).
- **Work shares.** With thread 0 as the only one for `single`, a `nowait` block that polled for a later block, or for a dynamic loop, hung: the other threads had
  already skipped their chance. They now wait until thread 0 has arrived, and after 5 s one atomic word hands this and all later work shares to the runtime.
  A waiting thread would block the turns of thread 0, so each work share also separates the ordered operations before it from those after it.
  `sections` never had fixed threads, and a spin lock of `XCHG` ends in the timeout of a turn; both have tests.
- **Audits.** At first no commit waited for one, so the commits before the first result had neither protection. A tester (a model) lost programs with a race, with `rand()` and with
  an atomic exchange by crashing them in that window, and two of three jobs with a race in every ninth step. `--openmp native` saved them. No result was wrong in 115 jobs.
  Two designs close it:

  | Design | Cost |
  |---|---|
  | Commit checkpoints until an audit of an older interval has passed (not built) | Each copies the changed private memory: 3.7 s with 256 MiB of scratch. It also removes the view from the log, so the audited interval logs all pages that it touches, and the log would need two commit records with different hashes |
  | The commit waits for an audit of its own interval, and takes a checkpoint only if that fails (chosen) | A restore and a replay on the rank's own node, whose cores are idle meanwhile. It sends nothing |

  The first commit often only initializes arrays, so four are audited. Each audit starts at the checkpoint, which would repeat a long initialization four times; hence the bound of 2 s.
  Auditing the first run of every region would cover more, but a checksum's region at the end of a job would replay up to 45 s.

## Measurements

One idle 32-core AMD EPYC virtual machine ran three alternating runs without parking (`9b16df8d`) and with parking in every team. Each cell has the
minimum / median / maximum. The stencil has 4,096 x 2,048 cells and a sum reduction, on two nodes that share eight cores, with no OpenMP variable set. Its figure is the median step in ms.

| Per node | Diffs | Diffs, parking | Replay | Replay, parking |
|---|---|---|---|---|
| 4 ranks x 1 thread | 31.7 / 36.5 / 36.6 | 33.3 / 35.4 / 36.1 | 16.8 / 26.3 / 26.7 | 25.4 / 25.6 / 26.4 |
| 1 x 4, static | 41.7 / 42.8 / 45.3 | 36.9 / 38.2 / 40.9 | 23.8 / 30.0 / 31.1 | 21.6 / 28.3 / 30.4 |
| 1 x 4, dynamic | 42.0 / 52.0 / 55.3 | 44.6 / 44.6 / 47.3 | 21.9 / 28.4 / 31.9 | 30.0 / 30.2 / 30.4 |
| 4 x 1, 256 MiB of scratch | 40.3 / 50.1 / 53.6 | 46.0 / 48.6 / 49.5 | 33.3 / 34.6 / 41.4 | 32.2 / 37.2 / 43.3 |
| 1 x 4, the same scratch | 49.9 / 55.3 / 62.3 | 52.3 / 55.8 / 58.1 | 35.4 / 36.9 / 37.5 | 43.8 / 44.4 / 45.5 |

| Aquifer, 8 nodes on 32 cores, seconds | No parking | Parking |
|---|---|---|
| One thread | 2.32 / 2.34 / 2.36 | 2.27 / 2.37 / 2.40 |
| Two passive threads | 2.51 / 2.60 / 2.68 | 2.61 / 2.69 / 2.70 |
| Two threads, default policy | 2.73 / 2.74 / 2.75 | 3.23 / 3.23 / 3.49 |

Parking gains 11 to 14% under diffs when the team has all cores, and loses 18% in the aquifer, whose nodes have spare ones. So only a team with all of its worker's cores is
parked. That rule was not timed again; it selects the parking columns for the stencil, and the other one for the aquifer. Under replay replication, parking shows no gain, and may lose with scratch arrays.

The aquifer meets its target of 1.2 (1.17, and 1.11 with passive threads), with identical gauges. In this series the stencil's target of 1.1 is met with static schedules under diffs (1.08), and
missed elsewhere: 1.11 under replay replication, 1.26 and 1.18 with dynamic schedules, and 1.15 and 1.19 with scratch arrays. Slow links were not measured.

A profile of the flood benchmark (256 MiB, two nodes, `perf record -e cpu-clock`, a load of 150) found no additional work: 22.0 s of processor time with 1 x 4, and 22.4 s with 4 x 1.
The work is spread less evenly. The initial thread had about 600 samples, each other member of its team 180, and a single-threaded rank 380, because that thread alone protects and helps to encode
four times the pages at each commit, while its team waits. The job also took a third more page faults. That suggests a serial commit as the cause of the ratio; no change was tried.

SFINCS, with one rank of four threads, 360,000 private cells and a barrier in each step, took no commit checkpoint. It survived a node's crash in both modes with the native
build's sum of levels. Its target of 1.3 is not assessed, because the machine had a load of 75: native steps took 37, 42 and 10 ms, and the alternating protected ones 40, 18 and 26 ms.
On such a machine each turn needs a wake-up, so 1,000 ordered operations per thread cost about 0.25 s.

## The cost of the first audits

With the audits before the first four commits, the aquifer took 1.7 times as long with two passive threads as with one. A profile showed that the replays themselves
were negligible. Each audit read, hashed and copied an image of 72 MB, nearly all of it libraries, in 80 ms of processor time. The first one also waited while
the node wrote the [shared chunks](shared-chunks.md) back into the checkpoint's file.

| Option | Verdict |
|---|---|
| Fewer audits, or commits that do not wait | Trusts a rank earlier |
| One process that continues through all four audits | The log reader and the records of system calls would have to grow during a replay. Not built |
| Align the image's records, and map its file | Changes the format of stored images. Not built |
| Map the chunks from the node's pool, in which they are aligned, and omit the checksum | **Chosen.** An audit takes 15 ms. It returns no data, so restores and rebuilds still verify everything |

## Hashing on all cores

One thread hashed the omitted pages of the whole team at each commit. Up to seven library threads now share that. They exist from `tdm_init_worker` on, because a later
`pthread_create` would change the program's heap. The threads that encode diffs could not help, because they need the worker's mutex.

Each change alone, on an idle 32-core machine with 8 nodes, in three alternating runs with equal gauges and checksums. The stencil is `tidemark-bench --plain --size 3GB --steps 80`.

| Case | One thread per rank | Threads, before | Threads, after | Ratio of the medians |
|---|---|---|---|---|
| Aquifer with two passive threads, s (mapped audits) | 2.25 / 2.26 / 2.37 | 3.78 / 3.84 / 3.89 | 2.56 / 2.62 / 2.67 | 1.70 to 1.16 |
| Stencil with 1 x 4, replay, ms per step (hashing) | 75.8 / 80.3 / 80.9 | 90.8 / 91.8 / 93.3 | 86.0 / 86.4 / 89.6 | 1.14 to 1.08 |
| The same with diffs | 141 / 150 / 156 | | 152 / 155 / 159 | 1.03 |
| `run_threads.py gigabit`, 512 MiB | 27.4 / 27.6 / 37.0 | | 26.7 / 27.0 / 29.6 | 0.98 |

## What stands in the way

[Deferred copies](../../docs/design/deferred-copies.md) then sped up single-threaded ranks only, so **the target of 1.1 is missed under replay, at 1.48**. A fault saves and hashes
its block under the worker's mutex, and enabling that for a team is slower than the node's copy. The same stencil, with 70 steps and without `--plain`:

| Per node | ms per step | Tracking, ms per barrier |
|---|---|---|
| 4 x 1 | 56.8 / 58.2 / 58.4 | 24 |
| 1 x 4, the default | 82.0 / 86.1 / 99.1 | 22 |
| 1 x 4, with before-images and hashes in the faults | 120 / 120 / 147 | 70 |
| 1 x 4, with before-images in the faults and hashes at the commit | 101 / 103 / 116 | 53 |

Both passes would have to run outside the mutex, with slots that a concurrent commit cannot release. That was not built. The first audits also repeat the initialization,
which adds about 3 s to this job once.

SFINCS (`20eb8222`, 600 x 600 cells under rain, 869 steps) ran with four threads, three added calls and a barrier in each step. It took one checkpoint, and gave the same sum of levels in five runs.
Its goal of 1.3 is not shown, because the machine had a load of 40 to 110. Unpinned, one pair took 13.7 s natively and 15.7 s protected (1.14). With both nodes pinned to the four cores of the native build,
the pairs were 13.4 and 23.7, 12.0 and 27.8, 14.4 and 35.0, and 27.3 and 39.9 s. About 2.7 s of that are commits, including the audits; the rest is time inside the program's regions.

## Mistakes

- A synchronization function that found a late thread ended the order again at its grant, after the commit checkpoint had resumed it. The rank would have taken checkpoints for ever.
- `--replication replay` reported an event again after the checkpoint that was to end it, so the rank kept sending diffs.
- LLVM's runtime initializes itself in stages. Each stage had to precede the first checkpoint, also when no thread is ever started.
