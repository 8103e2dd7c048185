# The independent fault check

## Problem

The simulator shares the protocol's code and its authors' assumptions. This check uses only the public
headers, the command line and the documents: real processes record what they write and read while
nodes fail, and a separate program compares the records with each promise.

## The check of second failures, checked records, prediction and early arrivals

**Result, at 27e6f4d.** All 96 jobs passed, with 404 fault episodes. No job on any commit read a wrong value or lost an
acknowledged write. On earlier commits, **`SIGTERM` could lose the job in three ways**, which are fixed but for one
documented case. All ran on 12 cores of one machine, at a load of up to 240. After two later fixes, of a leak and of the
choice of homes, the same driver passed 13 of 13 jobs with 75 episodes at 1c75db9.

| Commit | 4be5b2c | 752a441 | 788c424 | 27e6f4d |
|---|---|---|---|---|
| Jobs; those that failed | 197; 5 | 72; 7 | 145; 7 | 96; 0 |

370 jobs ran the plain workload of the next section. It now also has a grid of `float` or `double` in rows, columns or
tiles, with edges inside words, and releases that a barrier follows directly. 140 ran the earlier workload with phases,
with protected ranks. 158 used `--replication replay`, 160 three replicas, 165 network namespaces and 30 shaped links. There
were 1,578 node kills and shutdowns, over 900 signals to workers, 295 pauses and 259 partitions.

| Promise | Evidence, from all 510 jobs |
|---|---|
| P1, P2, I2 to I4 | 425 GiB compared with a model; 222,448 locked updates in unbroken chains; 71,801 locked reads, none stale; 215 snapshots |
| Once commits resume, every protected rank survives the next failure | 260 episodes killed a second node as the copies became complete, and 119 aimed at the node that replayed. No rank was lost |
| Checked records and commit checkpoints change no byte | 152 jobs with columns or tiles. The report counts neither, so `gcov` confirmed in 8 jobs that both occur |
| A wrong prediction cannot change a result | 219,076 predicted and 2,407 resent diffs in 111 jobs |
| An early arrival survives its node | 79 jobs. 110 episodes cut one link and then killed its sender. **Recovery rarely restores an arrival:** `gcov` saw 1 in 4 such jobs, among the nodes that survived |
| P5, and no eviction without a fault | 49 isolations; 55 outages of 75 to 95% of the timeout; links of 30 to 400 Mbit/s. Each of 1,871 evictions followed a fault of its node or link |
| Each write to a file happens once | No record is missing or repeated. Standard output was repeated only without a launcher |

| Finding | State |
|---|---|
| A `SIGTERM` at the start of a checkpoint was saved as pending, and killed each restored process. 2 jobs ended so by chance, and 2 of 4 with aimed signals. Commit checkpoints make that window frequent | Fixed by 752a441. 168 aimed signals since lost no job |
| A program's handler sets a flag at which it exits. A checkpoint saved the flag, so each restored process exited. 6 jobs, 2 of them in a shutdown that signalled the workers 0.1 to 0.4 s before their node | Fixed for shutdowns by 788c424. **Open and documented** if only the worker is signalled and a commit checkpoint follows: 3 of 3 jobs ended with status 1 |
| The shutdown's `SIGTERM` reached a replay, whose handler's exit counted as a divergence. 4 of 4 jobs lost a rank | Fixed by bf3fd69. 12 jobs with 42 shutdowns passed |
| `tidemark restart`, 2 ms after the node's kill, failed with `Address already in use` and did not retry. The job continued without that node | **Open**; once in 1,545 restarts. The node was starting a worker, which probably still held the socket |
| A worker that outlives its node's `SIGTERM` gets "the job has ended", although the job continues | **Open.** The check flagged one job for printing that error |

Not checked: real machines, more than 12 nodes, threads that compute in the plain workload, full disks, and hostile frames.
Encryption was checked only by carrying these jobs, which included 62 episodes of connection resets.

## The check of automatic restart and replication by replay

**Result, at 1b6f570** (18 of the jobs at its parent). No single failure lost a rank of a deterministic program, and no
job lost an acknowledged write, in 241 jobs with 733 fault episodes. **One defect was fixed only later:** after a second failure had
lost a rank, a replayed rank could get `TDM_ERROR_WORKER_LOST` one barrier early. All ran on one machine with 32 cores
and a load of 100 to 260.

The workload has no phases, was written from the public header and the manual, and is not in the repository. A seeded
schedule names the writer of each word in each step, and each rank compares what it reads with a private model.
Strips have 0.1 to 64 MiB per rank, and other ranks read or write parts of them in some steps. Ranks also use nested
locks, critical sections without writes, `getrandom`, freed regions and split barriers, and cause unreproducible events.
Each writes numbered records to a file and to standard output. If a rank is lost, the survivors verify all strips.

| Setting | Jobs |
|---|---|
| `--replication replay`; the default | 145, all with unsent and 117 with rebuilt pages; 96 |
| 3 replicas; network namespaces; a tight `--memory-limit`; 192 to 256 MiB | 58; 44; 28; 27 |

`--max-replay-time` was 0.3 to 45 s. There were 485 node kills, 200 kills of workers, audits and rebuilds, 130 pauses and 61
partitions. Of these, 66 were aimed at a checkpoint, 43 at an audit, 64 at a replay or rebuild, 43 at a fallback to diffs,
64 at a step that shares pages, and 28 at the first writes.

| Promise | Evidence |
|---|---|
| P1, also for unsent pages | 216,859 versions of locked objects form unbroken chains; 50.6 M unsent and 340,564 rebuilt pages; 8,102 audits |
| P2, I2 to I4 | 536 GiB compared; 194,193 reads in critical sections without writes, none stale in real time |
| P4: a lost rank's commits are visible, entirely or not at all | The survivors of 43 jobs verified every strip |
| P5 | In 26 isolations, no release with writes both began and returned on the isolated node |
| A rank continues with its variables and locks | 1,666 restarts and moves; sums of private memory, reductions and barrier counts; no `TDM_OWNER_DIED` without a lost rank |
| Each write to a file happens once | No record is missing or repeated, with and without `O_APPEND` |
| Standard output appears once | So it did with a launcher. Without one 239 lines were repeated; in the five jobs examined, only the last write before a failure |
| An unreproducible event costs no page | 23 jobs stored `RDTSC` in unsent pages. 12 lost the rank by a reported divergence, and none lost a page |
| A snapshot holds one barrier, with unsent pages | 241 exports equal the model |
| The memory limit holds | The reported peaks of 28 jobs, with 244,098 evicted pages |

A build that omitted the resend of pages at a fallback failed 1 of 6 jobs that store `RDTSC`, and none of 4 whose events
had no effect. So those jobs were added, and the check is not very sensitive to that defect.

The fault suite passed 81 of 81 tests with automatic restart, and 81 of 81 with replay. An earlier checker's workload with
phases passed 37 of 37 jobs in each of the three modes, and 43 of 48 reproducers of older findings. Three of the others now
end with the documented report of a lost job, and in two a partition of nearly the timeout caused an eviction. That
workload is unprotected, so it tests the start in `main`.

| Finding | State |
|---|---|
| `tdm_get_restart_count` differed in a later replay, so a single failure after a move lost a rank that printed it | Found at e6e4bae, fixed by b12a57c, and checked again |
| `SIGKILL` to a rebuild ended the job | Fixed by 4ec2031, and checked again with 33 episodes |
| A replayed rank gets `TDM_ERROR_WORKER_LOST` from a barrier that returned `TDM_OK` to the others, if another rank is lost before it continues. It then reads their next step's writes | [Fixed](../decisions/checkpoint-transfer.md#the-status-of-a-barrier) since |
| A second failure before the new backup has a checkpoint loses a rank, even after `all shard copies are complete` | 38 of 76 jobs with second failures. [Fixed](../decisions/checkpoint-transfer.md#a-new-backup) since |
| An audit of this deterministic program diverged: it reached `tdm_get_restart_count` where the log had `getrandom`. The rank continued with diffs | Fixed: the replay lacked a page that was [evicted just before the checkpoint](../decisions/automatic-restart.md#a-page-that-no-replay-had). Seen once |
| At a load of 500, no etcd member answered for 150 s in `node_whose_packets_are_lost` | Seen once before b0f763b, and not in four later runs |

Not checked: real machines, managed etcd with this workload, conditions, the heap, threads that compute, and full disks.

### The bulk-commit workload with protected ranks

A variant writes its events to a file instead of a FIFO and has no writing thread, so its ranks continue. It numbers
its records, which checks that each appears once. It also uses the heap, computing threads, timed acquires and managed etcd.

| Commit | `--max-replay-time` | Jobs | Diffs | Replay |
|---|---|---|---|---|
| 5112eec | 2 | The fixed list | 30 of 37: [timeouts after the last commit](../decisions/automatic-restart.md#timeouts-after-the-last-commit) diverged | |
| e255ccd | 2 | The fixed list | 37 of 37 | 37 of 37 |
| e255ccd | 2 | Earlier findings | 15 of 16 | 15 of 16 |
| 0129854 | 2 | The fixed list | 37 of 37; 389 restarts | 37 of 37; 402 restarts |
| 0129854 | 2 | New seeds, a third under a memory limit | 23 of 24 | 23 of 24 |
| d085a25 | 45 | The fixed list | 37 of 37; 435 restarts | |

The failed earlier finding kills all nodes and expects progress; the job ends with its documented error. The failed new
seed loses two of four nodes under a limit that is sized for one loss: after the warning, a node used 152 MiB of 141.
From 0129854 on, no rank started again in `main`.

### A timeout that was taken for a hang

`flood_checksum_under_kills_while_homes_move` failed once with `--restart auto`: five concurrent tests on four cores, at a
load of 180. The first reading was a deadlock of commit checkpoints with a move of ranks. The output refutes that: the last
move completed, and 230 more steps followed, up to step 254 of 312 in the `tiles` job. The test's 150 s bound the whole wait
after the last kill, not the interval between steps.

The same job and kills at ee4c87a, on four cores of a machine at a load of 120 to 135:

| Concurrent jobs | `--restart` | Runs | From the last kill to the exit | Longest step |
|---|---|---|---|---|
| 1 | `phases` | 1 | 38 s | 0.6 s |
| 1 | `auto` | 7 | 53 to 78 s | 1.7 s |
| 5 | `auto` | 5 | 128 to 144 s | 4.5 s |
| 6 | `auto` | 6 | 165 to 186 s; step 250 after 123 to 151 s | 5.1 s |

All 19 ended with the serial checksum. Too little processor time thus reproduces the failure: the test needs about 0.8 cores.
The failed run's output has no times, so it cannot exclude a stall at step 254. A review of the waits for commit checkpoints,
moves and slow disks found none that is not examined again. The limit and the workload are unchanged, and a timeout's message now
gives the age of the last output.

A later run under `--replication auto`, with a time on each line and about two free cores, took 86 s and 187 core-seconds. After the last kill, the
`tiles` job took a steady 85 ms per step and the `columns` job 200 ms. Those two waits cost about 55 and 60 core-seconds,
so their 150 s run out below about 0.4 cores. That run had no stall either. The test is unchanged.

## The check of 0.2.0

**Result, at 4ca5c1b, 70126bb, 5ffba4c and de018a1.** No wrong byte, lost acknowledged commit or partial
commit in 230 jobs with 1,961 faults, on one machine with 32 cores and a load of 75 to 120. One job stopped
for a lost etcd quorum, and one evicted a healthy node; see the [findings](#findings).

The workload and the record checker were written anew from the public header and the manual, and are not
in the repository. Three fields of 0.5 to 49 MB are divided into unaligned columns, tiles or rows. Two are
handed over at barriers, and one under locks, beside ten small objects under skewed, nested and timed locks.
Each version of a part has a tag of rank, incarnation and operation, which determines its bytes, so readers
compare every byte. The final log of tags says which commits took effect. Ranks also write bytes that they
revert before the commit, map and free regions, and, in the last 165 jobs, use a second thread. The checker
rejected 5 of 5 doctored records. No defect was put into the product to test it.

Jobs had 2 to 6 nodes, 2 or 3 replicas and timeouts of 0.5 to 2 s, and some had spares, shadows, memory limits or
gigabit links. 111 ran managed etcd in network namespaces. Most faults were aimed at a large commit.

| Fault | Count |
|---|---|
| `SIGKILL` and `SIGTERM` to a node, mostly with a restart after 0 to 1.5 s | 520 and 117 |
| `SIGKILL` to a worker | 369 |
| A pause or a two-way, one-way or single-link partition, from half the timeout to beyond twice it | 254 |
| The same, and a kill 0 to 2 s after the next acknowledged commit | 360; 89 of them in a series on two hosts with etcd |
| A pause of all nodes | 99 |
| A worker kill, a pause or a second node kill up to 0.6 s after a kill | 114, 110 and 18 |

| Promise | Checks |
|---|---|
| P1 | 428,957 acknowledged versions are in the final log |
| P2, I3, I4 | 482 GB compared: 294,139 reads under a lock, 27,050 transitive ones and 305,163 after barriers |
| P3, I1 | 50,360 racing reads of tags; no reverted byte was seen |
| P4, I2 | Of 1,934 interrupted commits, 1,287 took effect entirely and 647 not at all. 643 dead holders were reported |
| P5 | No commit both began and was acknowledged while its node was cut off |
| Exactly once | 430,341 versions, 2,267 restart positions and a sum at every step |
| An evicted rank writes no more | No record follows the start of a later incarnation, in 5,513 processes |
| Programs that are not restartable | 30 more jobs: the lost rank's column had its last acknowledged value or the next, in every row |
| Snapshots | 12 more kills of all nodes, each resumed on another number of nodes |

The reports count 2.6 M prepared diffs, 15 M patched pages, 1.1 M migrated pages and 62,035 evicted pages.

Variations of the faults that 0.2.0 fixes behaved as documented: Fortran output from OpenMP threads of an
evicted rank, eight commits outside a phase in Python, resumes with another type, order or shape, all
floating-point traps, polled locks, kills after finalization, `SIGTERM` to a worker before its node, a
stopped protocol thread, 3,000 freed regions, and rasters with several declarations at once.

### Findings

| Finding | State at de018a1, unless a later commit is named |
|---|---|
| A killed solver under `solver \| cat` or `solver; echo` ended the job | Fixed by e9bbf8b, and checked again |
| Behind a firewall that rejected for longer than `--start-timeout`, a node falsely reported the loss of every copy and exited | Fixed by e439133 and d0724ef, and checked again |
| 100 MiB in columns of 800 bytes, on 3 nodes with `--memory-limit 512M`, got no warning and ran out of memory after one kill | Since 27446b3 it warns during its first steps. A kill in step 2 still came before the warning |
| With managed etcd on 3 or 4 hosts of which two are in the job, commits are acknowledged, but the next kill loses the quorum. A full copy survives and the nodes restart, yet the job never continues | It stopped one job, and two preliminary ones. Later jobs waited for a third host. Fixed afterwards by cb5b949 and dc361c8, except during a promotion, and [checked again](#repetition-before-the-release) |
| Meanwhile, `tidemark status` says `healthy` and `2 of 2`, although it lists one of the two nodes as not answering | Open |
| A node that was cut off for about its timeout of 0.5 s had a healthy node evicted when the partition healed | Open; seen once. It cost only time |

Not checked: real machines, ssh, Slurm, conditions and the heap under faults, other page sizes, and the
bytes on the wire.

### Repetition before the release

Someone who wrote neither the product nor the checker repeated the check, on the same busy machine.
No job had a wrong byte, a lost acknowledged commit or a false eviction. **Three jobs stopped for a lost
etcd quorum** before dc361c8, and none of 30 with it.

| Commit | Series | Jobs | Faults | Stopped |
|---|---|---|---|---|
| d867ec7 | Unchanged, with new seeds; 13 jobs with managed etcd | 29 | 259 | 0 |
| 0398d81 | Managed etcd on 3 hosts, without the wait for a third host, which cb5b949 should make unnecessary | 5 | 52 | 0 |
| f6a5dcf | The same on 3 and 4 hosts | 10 | 100 | 1 |
| f6a5dcf | 3 hosts and 3 replicas; each fault is a partition, and a kill 0.3 to 2.5 s after the next commit | 7 | 29 | 2 |
| dc361c8 | The same, with the seeds of the two stopped jobs and 16 others | 18 | 100 | 0 |
| dc361c8 | Random faults without the wait for a third host; 11 jobs with managed etcd on 2 to 5 hosts, one with the seed of the other stopped job | 12 | 116 | 0 |

The first series compared 113 GB, and found all 128,582 acknowledged versions in the final log. Of 276
interrupted commits, 185 took effect entirely and 91 not at all.

**Fixed by dc361c8: cb5b949 missed a case of two remaining hosts.** The three jobs had the same sequence on
three hosts. B is killed and restarted. Before it joins, A is cut off and evicted. B joins, the partition
heals, and commits are acknowledged. 0.4 to 2 s later B or C is killed and restarted. The store did not
answer again before the check gave up, after 30 to 60 s, although `docs/reference/limitations.md` at f6a5dcf says that it
survives this loss. A returned with the identity of its removed etcd member, so a promotion was announced
but could not succeed; see [etcd.md](../decisions/etcd.md).

Each job at dc361c8 ran once, and all 335,009 acknowledged versions were in the final logs. A seed does not
determine the timing, so the evidence is the rate: no stop in 100 directed faults, against 2 in 29. The loss
of a voter during the roughly 0.1 s of a promotion remains a
[documented limit](../../docs/reference/limitations.md#the-membership-store). No fault was aimed at that interval.

The checks still match P1 to P5 and I1 to I4 of `docs/reference/guarantees.md`, and the random faults exercise I5 and I7.
Single jobs at d867ec7 confirmed further rows of its tables: a lost rank that is not restartable, `SIGSEGV`, an
exit without finalizing, the limit of restarts, the unavailable timeout, and a killed launcher. Not checked,
beyond the list above: I6, the message for the loss of every copy, snapshots, a worker that cannot start, and the loss
of the launcher's machine.

A trial of the tarball found that managed etcd did not start under `ulimit -v` of 8 GB, because it mapped
10 GiB. a522383 fixed that, and a job on three loopback hosts then ran under 4 GB.

## The check of 0.1.0

**Result, at 991dc29.** No promise was violated, in 210 random faults on one machine and in three series
on 16 to 18 machines. No acknowledged write was lost, no uncommitted byte was read, and every flood
checksum equalled the serial one. With three replicas, `TDM_OWNER_DIED` is often
[repeated](#a-repeated-tdm_owner_died), as the documents allow. The bound on the longest step with large
shards was not measured again; the [earlier checks](#earlier-checks) missed it.

## The extended workload

The [first workload](#method) has no large diffs of pages that third nodes cache. `fault_workload` with
`ZONE_PAGE_COUNT` adds the following, and `campaign.py` runs it or the flood under random faults.

| Part | What it reaches |
|---|---|
| `dense_field.h` | Pages with one or three writers and further readers: patches, early diffs, shadows and moving homes. In a quarter of the steps that a release commits, a rank stages bytes that it reverts before the commit. A second thread reads without synchronization |
| `sparse_field.h` | Single words at random indices, compared with a local replay |
| `lock_counters.h` | Pages under several unrelated locks: grants with partial images |
| `extended_checks.h` | A sum at every barrier, and allocations that other ranks free |
| `workload.cpp` | Timed acquires and split barriers |

Which bytes a rank writes, and their values, depend on its incarnation. A restarted rank therefore does
not overwrite, and so hide, a discarded write that had become visible.

Four defects were put into the product, one at a time. One run of `cached_pages_test.py` detected each.

| Defect | Detected as |
|---|---|
| An early diff is applied on arrival | Wrong bytes in a page with several writers |
| A later staging does not supersede an earlier one | A racing read of uncommitted bytes |
| One in 50 references to early diffs is dropped | Wrong bytes. **Missed at first**, probably because lock grants had announced the same pages. Half of the steps now write just before their barrier |
| Partial images are never invalidated | Unequal cells of one lock. **Missed at first**, before `lock_counters.h` was added |

## Runs

**One machine**, with 32 cores shared with other work. 52 of the faults were crashes up to 3 ms after a
rank began a commit, and 44 were crashes with, where the job allows it, a second fault up to 0.2 s later.
The others were plain crashes, pauses, killed workers and partitions.

| Run | Jobs | Outcome |
|---|---|---|
| I: histories, seeds 51 to 53, 55 to 57, 62, 63, 65 and 66 | Five with the defaults, one of them on gigabit links with managed etcd, and one with 27 nodes behind relays. Others with three replicas, `--shadows always`, `--memory-limit 128MiB` or snapshots | 178 faults, no violation |
| J: flood with `--run-kernel`, seeds 54, 58, 59 and 64 | Columns; rows and tiles on gigabit links; tiles with three replicas and `--shadows always` | 32 faults, four serial checksums |
| K: flood with snapshots | Twice: all nodes killed four times, each resume with random nodes, workers and layout, and one more kill | Both serial checksums |

`ctest -L faults` with seed 2 passed 61 of 62 tests; the other one is the repeated `TDM_OWNER_DIED`. The
simulator passed 20,000 seeds from 3,000,001 with `--shadows --conditions-and-snapshots`.

Commits of the preceding half hour passed 29 more campaigns with 467 faults. Three others ended without
a verdict. One hit a bug of `campaign.py`. One still advanced when its 150 s expired, at a load of 120,
and passed with half the steps. In one, `ulimit -n 64` was too low for a node to start a restarted rank,
which ended the job with a message that says so.

**Real machines.** 18 virtual machines with 4 cores, 2 of them spares; 16 workers and managed etcd. Links
are tunnels that use the machines' cores, and processors differ by up to a factor of 2. The three jobs
of a series ran at the same time, and all floods used `--run-kernel`.

| Series | Faults | Job | Outcome |
|---|---|---|---|
| L: default settings | 31 random: 3 pauses, 7 kills, 5 power losses, 8 two-way and 8 one-way partitions. Then the first machine was destroyed and replaced | Histories, 393 steps | No violation. 31 evictions, all of faulty nodes; one fault hit a node that had not rejoined |
| | | Rows, 256 MiB, 3,012 steps | The serial checksum. It ended after 24 evictions. Median step 0.050 s, longest 2.54 s |
| | | Tiles, 32 MiB, 1,112 steps | The serial checksum. It ended after 12 evictions. Median 0.073 s, longest 2.61 s |
| M: `--replicas 3` | Five pairs of simultaneous or overlapping faults, the last of them two destroyed machines; a 9 to 9 partition; one cut link during 15 s of loss, duplication and reordering | Histories, 77 steps, `--shadows always` | No violation |
| | | Rows as above, `--shadows always` | The serial checksum. Median 0.067 s, longest 5.25 s; the 9 to 9 partition lasted 5 s |
| | | Columns, 32 MiB, 512 steps | The serial checksum. Median 0.24 s, longest 6.11 s |
| N: snapshots on local disks, 16 machines | Power loss of all; after the resume, of one and then of all | Rows, 64 MiB, with 16, 21 and 16 workers | The serial checksum. The resumes repeated the steps from 142 of 147 and from 345 of 349 |

L and M were checked as `--incomplete`, because of the destroyed machines, with a clock tolerance of
50 ms, and again with 5 ms after subtracting each machine's median offset. Nodes that were started after
their job had ended exited with "the job could not start".

The reports of the nodes that saw the end show which optimizations ran:

| Counter, in pages | I | J | L | M |
|---|---|---|---|---|
| Patched at a barrier | 3.2 M | 6.7 M | 4.7 M | 18 M |
| Records of early diffs | 2.9 M | 24 M | 7.2 M | 125 M |
| Partial images in grants | 1,185 | 21 | 1,437 | 507 |
| Combined | 86 | 33 | 6 | 12 |
| Migrated | 71,965 | 330 | 14,716 | 10,238 |
| Sent as a hash, for a shadow | 0.16 M | 1.9 M | 35 M | 143 M |

## Promises and evidence

Counts are checks in I, L and M. A name without a path is a test in `tests/faults`. Evidence in
parentheses is the authors' own test, which this check neither repeated nor reviewed.

| Promise | Source | Evidence |
|---|---|---|
| P1: an acknowledged commit survives | Design, header | 314,329 checks against the final journal; `kill_after_release_that_reached_homes_but_no_backup` |
| Three replicas survive two machines at once | guarantees.md | M; three jobs of I and J |
| P2, I3: visibility and order, transitively | Design | 431,847 reads, 34,891 barrier exits, 140,145 lock counters, 35,042 sparse comparisons; all checksums |
| P3, I1: only committed bytes are read | Design, header | 1,291,268 checks of marks, and the racing reads of 35,099 steps |
| P4, I2: a commit is atomic, and a dead holder's lock is freed | Design | 139,953 checks. Of 173 interrupted commits, 135 took effect entirely and 38 not at all |
| P5: no false acknowledgement | Design | `minority_of_one_node`, `job_waits_for_replica_and_resumes`; P1 across the partitions of L and M |
| I4: adjacent bytes | Design | 72,464 zones with unaligned segments; the interleaved journal; tiles and columns |
| I5: a wrong suspicion costs only time; one side of a partition continues | Design | Pauses and partitions in I, J, L and M |
| I6: bounds | Design | `restarts_without_progress_are_limited`; one job of I under a memory limit. (`user_failures.MemoryLimits`, the simulator's bounds) |
| I7: no special machine | Design | Machine 0 was cut off, killed and destroyed in L; `kill_of_barrier_root_and_rank_zero`, `kill_of_each_etcd_member_including_leader`. (`I7JobOutlivesTheLaunchersMachine`) |
| Mutual exclusion; nesting; timed acquires | Header | 279,292 checks |
| A live holder keeps its lock | Header | `live_holder_keeps_its_lock_past_timeout` |
| No starvation; locks across a barrier | Header | (`Litmus.NoWaiterForLockStarves`, `Litmus.P2LockIsHeldAcrossBarrier`) |
| `TDM_OWNER_DIED`, at least once | Header, guarantees.md | 265 reports, and none missing |
| `TDM_ERROR_WORKER_LOST`, `TDM_ERROR_UNAVAILABLE` | Header | `plain_program_loses_machines`, `calls_fail_after_unavailable_timeout` |
| A restart executes each update once; barrier counts; split barriers; finalization | Header, restartable.md | 2,203 checks; 70,332 strips; `kill_at_random_times_in_finalization`. (`Progress`: `cpp_api.ProgressTest`) |
| A contribution counts once | Header | 35,042 sums. (Rounding and NaN: `api.Reductions`) |
| Allocations and frees commit like writes | Header | 59,116 allocations read back by their next owner, in arenas of 256 KiB |
| Regions are zero-filled and have one address | Header | Every history; `kill_while_regions_are_mapped`. (Freeing: `api.Api/NodeKill`) |
| Any thread may access shared memory | Header | The racing reader. (Writing threads, signal handlers and `fork`: `worker_process`) |
| No signal is missed, and a failure wakes all waiters | Header | (`api.Api/NodeKill.Passes/lost_signal`, the simulator) |
| A kernel changes no result, and a failed shadow costs only time | Header, kernels.md | I to N; `shadows_and_nodes_fail_at_random`. (Wrong bytes: `shadow.Shadows/ShadowBehavior`) |
| A snapshot survives the loss of all machines, also with another worker count | snapshots.md | K, N. (Damaged files: `snapshot.SnapshotJob`) |
| Losing every copy ends the job, which never starts afresh | guarantees.md | `loss_of_every_copy_stops_job`, `restart_of_every_node_is_no_cold_start` |
| A store outage delays only recoveries | guarantees.md | `store_outage_delays_only_reconfiguration` |
| An evicted node rejoins, and spares take over | slow-machines.md | L, M; `spares_take_over`. (Withdrawal: `membership.Withdrawal`) |
| Exit statuses; no process survives the launcher | operations.md | Status 0 in I to N. (`system.ExitStatus`, `system.RunningJob`) |
| I/O functions work on shared memory; a null dereference crashes | system-calls.md | (`interpose`, `worker_process`) |
| Only nodes with the secret connect | operations.md | (`transport.AuthenticationTest`) |

Not checked under random faults: programs that are not restartable, ssh, Slurm, NFS, conditions, freed
regions, and the Fortran and Python bindings.

## A repeated `TDM_OWNER_DIED`

With three replicas, locks are granted while a lost replica is copied. That epoch can last only tens of
milliseconds, and its end can lose the record that the failure was reported. In 9 of 24 jobs with two
kills each, a later acquirer got `TDM_OWNER_DIED` again, just after such an epoch and never a third time.
[guarantees.md](../../docs/reference/guarantees.md#at-least-once) allows it, and no data is affected. To reproduce it,
list the reports in the histories of `cached_pages_test.py` with three replicas.

## Earlier checks

Up to e08491c. They lost no acknowledged write either, but found the failures listed below.

### Method

| File in `tests/faults/` | Job |
|---|---|
| `workload.cpp` | Skewed and nested locks whose cells lie at three homes, vector timestamps for transitive reads, unsynchronized reads, a page in which all ranks write adjacent bytes, strips that are updated in place and share pages, and barriers. Restartable or plain |
| `history.h` | One append-only file per process, and breakpoints at which a test stops a worker |
| `checker.py` | Checks a directory of histories. `--incomplete` accepts missing and truncated ones |
| `*_test.py` | `ctest -L faults`. `TIDEMARK_FAULT_SEED` selects other random faults |

A killed worker's last release has no recorded outcome, and a destroyed machine has no history. So
every commit also writes one byte, naming its incarnation, at its sequence number in a shared journal.
The final journal then says which intervals committed. Every acknowledgement, read, restart position
and barrier must agree with it. Counters alone cannot tell a discarded write from its repetition, and
values longer than a byte may legally be torn in an unsynchronized read.

Tests and checker are in Python, because they only start processes and read JSON.

#### Does the check detect anything?

- It rejects 18 doctored copies of a real history, each for the expected promise, and accepts 100
  randomly truncated ones.
- Three defects were put into the product, one at a time:

| Defect | Detected by |
|---|---|
| Received write notices are not passed on | The test without faults |
| `TDM_OWNER_DIED` is never reported | The kill while holding a lock |
| A release does not wait for its backup | **None of four likely tests, at first.** The wait for remote homes hid it. A new test drops only the packets to the backup and then kills the writer; it detects the defect in 3 of 3 runs |

### Promises in the first check

A to D are the runs on real machines below.

| Promise | Check | Evidence | Result |
|---|---|---|---|
| P1 | Every acknowledged commit is in the final journal | All tests; B and D: 60,781 checks | Holds, **except for failures 1 and 2** |
| P2, I3 | A lock's versions form one chain; the write that a vector timestamp or barrier requires is visible | All tests; B and D: 89,296 reads, 6,738 barriers | Holds |
| P3, I1 | Every value read is committed, and its release was invoked earlier | All tests; B and D: 280,722 checks | Holds |
| P4, I2 | A lock's three cells are equal; both journals and the position agree | Kills with a lock held, at random times in releases, with a home paused, with the backup cut off | Holds |
| P5 | No call succeeds without a replica; the node says why and resumes | One of two nodes killed; an isolated node | Holds |
| I4 | Adjacent bytes of all ranks, and strips that share pages | All tests | Holds |
| I5 | A node that wakes after its eviction commits nothing | Pauses, and two-way, one-way and single-link partitions; A, B, D | Holds |
| I6 | Restarts without progress end the job | One test | Holds; other bounds were not checked |
| I7 | Rank 0, the barrier root, each lock manager and each etcd member are killed | Tests; A | Holds, **except for failure 2** |
| Mutual exclusion | One writer per version; acquires follow releases in time | All tests | Holds |
| `TDM_OWNER_DIED` | Reported after a failed holder, and no more often than failures | Tests; B and D: 35 reports | Holds |
| `TDM_ERROR_WORKER_LOST` | Reported when a rank is missing, and by all later barriers | Three tests | Holds |
| `TDM_ERROR_UNAVAILABLE` | Returned after the timeout, and by all later calls | One test | Holds |
| Exactly once | Restart position, barrier count, strips, final versions; the flood checksum | Kills at start-up, in barriers, in finalization and while homes move; A, C | Holds |
| Every copy lost | Exit status 1 with the reason; restarted nodes start no worker | Three tests | Holds |
| Store outage | Steps continue for 6 s; a reconfiguration waits and then completes | One test | Holds |
| No false eviction | 30 minutes, 4 nodes and 8 workers pinned to 4 cores, load average 45 to 445 on 32 cores | 14,200 steps, `epoch_count` 1 on all nodes (9010c20) | Holds |
| Longest step | Failure timeout + 1 s + one shard's copy | `bench/recovery.py`; A, C | **Missed with large shards** |

Besides the suite, these passed: 40 seeds of random double faults with three replicas, 12 seeds of
kills while homes move, 12 repetitions of the nine tests of start-up, finalization and recovery, and
every test but those of failure 1 on two cores. Not checked: faults in jobs started through ssh,
workers with several threads, locks held across a barrier, and memory limits.

### Real machines

18 virtual machines with 2 cores: 16 with 2 workers each, and 2 spares. Managed etcd and default
settings. A link carried 172 to 234 MB/s with a 2 ms round trip; it is a tunnel that uses the
machines' cores, and processors differ by up to a factor of 2. A and B ran 9010c20, C and D 10b7610.

| Run | Faults | Outcome |
|---|---|---|
| A: flood, 512 MiB, 5,012 steps | 29 random: 8 power losses, 5 pauses, 5 two-way and 11 one-way partitions. Then 3 machines destroyed and replaced, the first included. All rejoined | The serial checksum; 32 evictions for 32 faults |
| B: histories | 33 random: 8 power losses, 7 pauses of 2.1 s, 9 partitions, 9 lone workers | 83 processes, no violation |
| C: flood, 4 GiB, 232 steps | 2 pauses and 2 power losses, without rejoining | The serial checksum |
| D: histories, `--replicas 3` | Five pairs of simultaneous faults, one of them two destroyed machines; a 9 to 9 partition; one cut link; 50 s of packet loss, duplication and reordering | 52 surviving histories, no violation |

**A wrong guess.** The checker first reported 27 violations in B, all of order in time, with an assumed
clock skew of 50 ms. Barrier exit times showed offsets from -35 to +26 ms, and every report had its
reader on the machine at -35 ms. With each machine's median offset subtracted, B and D pass with a
tolerance of 5 ms.

### Recovery times

Seconds. Detection includes the swap in the store. Restart is from `exec` to `tdm_init_worker`, so it
omits the restarted rank's first, cold step. On one machine: `bench/recovery.py`, b4e56aa, 4 nodes,
8 workers, medians of 3 runs, load average about 60. Reconfiguration took at most 0.006 s there.

| Setting | Fault | Spare | Detection | Copying | Replay | Restart | Longest step (worst) | Bound | Steps per hour, before | After |
|---|---|---|---|---|---|---|---|---|---|---|
| Loopback, 512 MiB | Crash | No | 0.08 | 0.19 | 0.004 | 0.005 | 0.48 (0.48) | 3.03 | 121,000 | 132,000 |
| | Crash | Yes | 0.08 | 0.28 | 0.004 | 0.005 | 0.64 (0.77) | | 114,000 | 120,000 |
| | Pause | No | 2.03 | 0.20 | 0.004 | 0.005 | 2.45 (2.53) | | 94,000 | 81,000 |
| | Pause | Yes | 2.05 | 0.32 | 0.004 | 0.005 | 2.59 (2.66) | | 93,000 | 103,000 |
| Gigabit, 256 MiB | Crash | No | 0.07 | 0.35 | 0.003 | 0.006 | 0.70 (0.70) | 3.28 | 39,300 | 28,600 |
| | Crash | Yes | 0.08 | 0.63 | 0.003 | 0.005 | 0.86 (0.90) | | 38,200 | 39,800 |
| | Pause | No | 2.07 | 0.32 | 0.003 | 0.006 | 2.62 (2.69) | | 40,100 | 29,300 |
| | Pause | Yes | 2.04 | 0.62 | 0.004 | 0.005 | 2.84 (2.87) | | 38,300 | 38,800 |
| Gigabit, 1 GiB | Pause | No | 2.05 | 1.24 | 0.006 | 0.005 | 4.02 (**4.15**) | 4.12 | 11,250 | 7,890 |
| | Pause | Yes | 2.03 | 2.42 | 0.005 | 0.005 | **4.88** (**4.96**) | | 11,280 | 11,310 |

The loopback rates vary by up to 60% between runs, and say nothing about a spare.

On real machines, reconfiguration took 0.02 to 0.07 s, most of it clock skew. A power loss took 0.3 s
or more to inject, which its detection includes. Run C has one sample per row.

| Run | Fault | Spare | Detection | Copying | Replay | Restart, at most | Longest step (worst) | Bound | Steps per hour, before | After |
|---|---|---|---|---|---|---|---|---|---|---|
| A, medians | 8 power losses | Yes | about 0.4 | 0.17 | 0.06 | 0.22 | 0.83 (1.07) | 3.09 | | |
| | 23 silent faults | Mostly | about 2.1 | 0.16 | 0.06 | 0.22 | 2.49 (**3.52**) | | | |
| C | Pause | Yes | 2.1 | 2.30 | 0.11 | 0.02 | **5.86** | 3.69 | 8,430 | 8,720 |
| | Power loss | Yes | 0.6 | 2.53 | 0.11 | 0.02 | **5.16** | | 8,720 | 8,350 |
| | Pause | No | 2.0 | 0.91 | 0.10 | 0.02 | **4.09** | | 8,350 | 7,810 |
| | Power loss | No | 0.5 | 0.64 | 0.09 | 0.02 | 2.87 | | 7,810 | 7,800 |

Run A as a whole, faults included, made 33,300 steps per hour; its median step corresponds to 42,900.

### Failures of the system

| | Failure | Cause | State at ac78dfa |
|---|---|---|---|
| 1 | On 4 hosts with managed etcd, a second failure just after a finished recovery ends the job, in 4 of 4 runs | Releases resume when the shards are redundant, 0.3 to 1.3 s before etcd's third member is replaced. A lost quorum is final | Partly fixed by a0d7e6a and 933f62e: kills pass (3 of 3), and so do pauses on 4 hosts. On 6 hosts, the fourth pause in turn lost the quorum in 1 of 2 runs that got that far, so `pause_of_etcd_member_right_after_each_recovery` still fails |
| 2 | On 2 hosts with managed etcd, the job does not resume when the first node is killed and restarted | The only member is on that host | Seen at b4e56aa; a limit of the design in [etcd.md](../decisions/etcd.md). No test |
| 3 | The longest step exceeds its bound by up to 2.2 s | A spare receives all of the lost node's copies over one link before anything runs. In C the step then needed another 1.0 to 1.8 s, which was not profiled | Open |
| 4 | A step of 3.52 s in A | A node joined 0.3 s after a recovery, and its copy fell into the same step | Changed in adca556; not measured again |
| 5 | In D, two healthy nodes were evicted just after the 9 to 9 partition healed | Silence from before the heal still counted | Changed in adca556; not measured again |

Failures 1 and 2 were fixed afterwards, and have tests; see [etcd.md](../decisions/etcd.md).

### Repetition after combined pages and copies during the run

Commit e08491c, on 18 new machines of the same kind, with managed etcd and default settings. No job was
lost and no result was wrong. Checksums were compared with `tidemark-baseline --system halo` at 7fbd7ca.

E and F ran at the same time on the same machines (16 and 2 spares), so each fault hit both. There were
31 random faults, one at a time and 2 to 6 s apart: 8 power losses with a restart after 2 s, and 5
pauses, 10 two-way and 8 one-way partitions of one machine for 4 s. Then the first machine was destroyed.

| Run | Outcome |
|---|---|
| E: flood, 512 MiB, 2,012 steps | The baseline's checksum. 31 evictions, all of faulty nodes; one fault hit a node that had not yet rejoined. Step p50 0.098 s, p99 2.23 s, maximum 3.03 s (bound 3.09 s) |
| F: histories | 32 evictions for 32 faults. 147 processes and no violation in 44,396 checks for lost writes, 68,702 for stale reads, 220,832 for uncommitted reads and 4,890 barrier exits |

F was checked with `--incomplete`, because the destroyed machine's histories end shortly before it did.
Clock offsets ranged from -16 to +11 ms. With no tolerance the checker reports 2,832 violations; it
reports none with 50 ms, or with 5 ms once each machine's median offset is subtracted.

G and H repeat C's pauses: flood, 4 GiB, 102 steps, 16 machines and one spare, no rejoining. Both gave
the baseline's checksum. Times are seconds between rank 0's progress lines, and the median step took
0.43 to 0.45 s. The bound is C's; the links were not measured again.

| Run | Spare | Detection | Copying | Longest step | In C | Bound |
|---|---|---|---|---|---|---|
| G, at the end of the warm-up | Yes | 2.01 | 0.78 | 3.30 | 5.86 | 3.69 |
| H | Yes | 2.01 | 0.96 | **4.03** | | |
| G | No | 2.01 | 0.85 | 3.47 | 4.09 | |
| H | No | 2.01 | 1.24 | **4.11** | | |

Failure 3 is thus smaller but open: two of four pauses exceed the bound, by up to 0.42 s. With a spare,
moving the ranks took another 3.1 to 4.6 s, and the five or six steps after the stall took 0.8 to 2.2 s each.

Not repeated: simultaneous faults, three replicas, lone workers and packet loss. The combining of pages
was not counted in these runs.

After the last fix, 9b9073c, the fault suite again passed 81 of 81 tests with automatic restart and with replay. The
workload above was not run again.
