# Review of changed fault tests

A failing fault test is never loosened. A wrong one is replaced by one as strict, and someone who did
not write the change checks it. The simulator's changes were reviewed by reading only.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| f68abde: kill a starting rank's node only after the copy | Yes. Ranks may start during the copy, so it killed both replicas of a shard. P1 covers one machine | In its assertions, but it lost the fault during the copy. Restored by tests 1 and 2 |
| 4da5b03: wait for the move to a spare | Yes. No promise puts ranks on a spare within 30 steps | In its assertions, but the second kill now follows the move, and `test_kill_of_spare_during_recovery` no longer interrupts a move. Restored by tests 3 and 4 |
| fff738e: commits during a copy | Yes. P1 and P5 need in-sync replicas on two machines, not the absence of joining ones | Yes. That is now checked for every shard, and joining replicas must hold later commits too |
| fff738e: idle backups may keep log entries during a copy | Yes. A joining replica is a second backup, and three replicas were already exempt | Yes. The limit of 0 applies in every other epoch |
| 560757a: the primary's log holds the copy's index | Yes. An evicted primary's `CopyStart` erased the checker's record of a live replica | Yes. The exemption still covers only joining replicas, up to the copy's index |
| e08491c: reductions and timed acquires | No; it adds checks | Except for the first gap below |
| a1772bb: 2,500 seeds for coverage instead of 500 | Yes. 500 seeds miss a branch that one in 160 reaches with a probability of 4% | Yes. It has the same assertions and includes the old seeds |
| `sigterm_effect_outlives_worker`, `output_after_handled_signal` | The second relied on a delay of 0.2 s to send its signal inside the sleep | Yes. It now also waits for that sleep. The case `write_exit` of the first has moved to `sigterm_handler_prints_and_exits`, where it must pass |
| `domain_test.py` and the drain by signal wait for all nodes, and the first starts again unless etcd began with five voters | Yes. A host that starts over 3 s late is no member and no voter at first, and no promise covers a domain or a drain then (from reading) | Yes. The faults and the assertions are the same |
| `TDM_OWNER_DIED` may repeat once per epoch | Yes. The API says that a worker failed while holding or awaiting the lock, not that this is reported once | Yes, for what is promised. A missing report, one without a failure on that lock, and a repetition within an epoch after an acknowledged release are violations |
| `wrapper_test.py`: the tests of the size check run under `env -u LD_PRELOAD` | Yes. A guarded wrapper no longer damages the files, so the job must continue | Yes. They keep their assertions, and new tests require the exact files under the guard |

## Added tests

In `tests/faults/replacement_test.py`. Each passed 6 of 6 runs on four busy cores, and in every run the
epoch messages showed the second fault in the intended phase. At first the tests did not assert that
order, because it depends on timing. They now repeat a scenario, checking every run, until the messages
show it, and fail if 12 runs do not.

1. `test_three_replicas_survive_kill_of_starting_ranks_node_during_copy`
2. `test_kill_of_starting_worker_during_copy`, with two replicas
3. `test_second_kill_before_ranks_move_to_spare`
4. `test_kill_of_source_or_spare_while_rank_moves`

## Second review: b557c46 to 67f4c52

It covers every changed or removed line in `tests/protocol`, `tests/simulator`, `tests/faults` and
`tests/membership`. No limit, timeout or seed was relaxed. Two workloads had been reduced, and are restored.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| c93e194: `JobEnd.AnExitWithoutFinalizationEndsTheJob` lost its critical sections | Yes. Two ranks reach a count of 4, and it expected 6, so it passed only if the job ended first | **No**, because no lock was in use before the exit. 67f4c52 restores the old program with a count of 4, and runs 50 schedules instead of one |
| c93e194: the test of P4 injects faults into four schedules instead of one | In part. `read: proves a discard` is a coverage count that not every schedule reaches | Yes. Seed 1 remains, and all promises are checked in four times as many runs. The three coverage counts are summed over the schedules; they show that the test is not vacuous, and check no promise |
| 9765a0e: hot pages moved out of the scripted scenarios | No. This changed a workload so that the two tests above would pass | Equal to b557c46, which had no hot pages, but **less strict** than 7212257. With the pages of 7212257, all 45 tests outside the sweeps now pass, so it hid no bug. 67f4c52 makes the pages a scenario's choice, and repeats P1 and P4 with only hot pages |
| A grant in a degraded epoch | It trusted the planner's flag | Stricter. It keeps the flag, computes the redundancy too, and detects the new defect `ignored-degradation` |
| 6db2887: `TooLowOpenFileLimitIsNamed` has 50 files and 30 nodes instead of 100 and 20 | No, but relays now launch the old case | Yes. It still expects the limit's name and value in a refusal |
| Random programs free regions, and random reads skip the freed ones | No | Yes. Every earlier kind of cell is still read. Each seed now gives another program; the ranges of seeds are the same |
| `Simulator.ReachesEveryMessageTypeAndRareBranch` | No | Stricter: the same names and six more. The review added partial images and deferred refreshes |
| `TIDEMARK_FAULT_SHADOWS` in `tests/faults` | No | Yes. Without the variable, programs and options are unchanged |

Up to 991dc29, later changes only add tests and assertions.

## Third review: e44366b

The new three-replica test in `cached_pages_test.py` failed on the checker's bound of one
`TDM_OWNER_DIED` per lock and failure ([fault-check](../measurements/fault-check.md#a-repeated-tdm_owner_died)).
e44366b permits two more in that test.

- **The old test was wrong.** Neither the API nor the design promises a single report, and at b557c46
  `docs/reference/guarantees.md` already let any reconfiguration repeat it. The grant does not wait for
  `OrphanReported` and its `ClearOrphanEntry`, so the next recovery can restore the orphaned lock.
- **The new bound is the strictest count per lock that the promise supports.** Two kills and two
  completed copies start four epochs, and a lock manager reports a lock's dead owners once per epoch.
  The checker does not match reports to epochs; the simulator does. The test passed 4 of 4 runs, none
  of which had a repetition.
- **No other test is weaker.** `repetition_count` defaults to 0, and the changed test keeps every step
  and assertion of `finish_job`.
- **Other tests can fail for the same cause**, if an epoch without a failure follows a report: those
  with three replicas (end of a copy), spares (moves) or restarted nodes (joins). Their bound counts
  every lost rank, which leaves a margin in most. This is from reading; no failure rate was measured.

## Fourth review: 77f5cb6 to de018a1

It covers, by reading, the modified files of `tests/faults`, `tests/protocol`, `tests/simulator`,
`tests/transport` and `tests/membership`. Two tests had been weakened, and are restored.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| bfa0e04: `IsolatedNodeDefersToTheMajorityAndJoinsOnlyAfterHealing` got three hosts and a start timeout of 60 s instead of 10 s | No | **No.** Its partition lasts about 17 s, so the new timeout hid a [false report of lost copies](../measurements/fault-check.md#findings). The original is restored |
| 6a4d433: `cached_pages_test.py` dropped its count of early diffs | Early diffs were removed | **No**, because nothing showed that cached pages were patched. It now asserts that |
| The tests of early diffs in `push_tests.cpp` use patches and staged diffs | The same | Yes, with the same delays and schedules. No counter shows that a barrier overtook a patch |
| `MissingFencingIsDetected` evicts a node after a grant instead of using random faults | Other checks now report the defect first | The pattern and the seeds are the same. It shows that the fencing check works, but no longer that random sweeps reach it |
| Membership tests expect one more epoch per eviction | Yes, since the suspension | Yes. The time bounds are unchanged and now cover both swaps |
| In the simulator, a suspicion may end without an eviction, and swaps are delayed | It could not reach a late swap | Stricter: any one machine may crash while commits are acknowledged. Each seed gives another scenario; the ranges are the same |
| Tests of a second fault repeat until it overlaps the recovery, at most 12 times | Yes, they never asserted the overlap | Stricter. Every attempt is checked, and a failed attempt fails the test |
| The barrier count after a restart is exact; a pause of the whole job evicts nobody; seeds from 5,001 report violations | Yes | Stricter |
| `EveryByteIsAuthenticated` and `ReplayedHandshakeIsRejected` | TLS replaced their handshake | Yes: `EveryByteOfARecordIsAuthenticated`, and a replay of whole connections in both modes |
| `ProgressRefutesARefusal` makes contact on the bulk lane | Yes. A refusal beside an open control connection is no exit | Yes, and a new test covers the old setup |

## Fifth review: de018a1 to f6a5dcf

It covers, by reading, every changed or removed line of existing tests, and in the first five rows changes
since 77f5cb6. No timeout or seed was changed. Two tests check less than before, and are **not restored**.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| aebd9a9: `KernelMappingsMatchTheTableAndStayWithinTheBudget` permits one more mapping per edge of a trapped extent | No; the hole trap added those mappings | With guard markers, yes. **Not without them:** the budget bounds the table's count, which omits the edges, instead of the kernel's. The bound on the kernel's count was restored afterwards, and holds under an imitated Linux 4.18 too |
| 450c96a: `OccupiedRangeIsNamedAndAnotherOneWorks` occupies an offset of 512 KiB instead of 512 GiB | Yes. Address space is now taken as regions need it | **Only for the first chunk.** No test collides with a later one. By hand, that fails in `tdm_map_region` and names `--base-address`. `OccupiedLaterChunkIsNamedAndAnotherRangeWorks` was added afterwards |
| 450c96a: `EndWhenTheReplicasHaveGrownIntoTheirMemory` has a limit of 25M instead of 20M | Yes. The budget now counts the worker too | Yes. The limit selects the scenario, and the unchanged assertions require that shadows both start and end |
| Heap scenarios first exhaust the overflow area, and allocate inside phases | Yes. Arenas now grow, and a write outside a phase is refused | Yes, with the same assertions. Otherwise the overflow area would hide a failure to reuse memory |
| c8d4e4a: `check_slurm.sh` restarts a requeued job 2 s later, and marks no machine as down | Yes. It told Slurm of the failure at once | Stricter. The delay precedes the new run, and checks of standard input and `scancel` were added |
| 4006a1b: the command may link jemalloc | It is a new, documented dependency | The list is still closed, and that of `libtidemark` is unchanged |
| 6e5230e: `doctor` reports the page size on standard error | The check now precedes `doctor` | Yes: the same status and message |
| 280a4fd: AddressSanitizer leaves two signals to a wrapped worker | Yes. It replaced the crash under test | Yes |
| The simulated worker declares invalidated pages hot | It follows the real worker | The checks and the ranges of seeds are the same, but a seed may give another schedule |
| cb5b949: the etcd tests pass the running nodes to the redundancy check | It follows the real node | Yes. Existing job tests keep their 2,500 steps |
| The tarball check compiles with GCC 8; the tests of phases, positions and strides gain cases and arguments | No | Equal or stricter |

## The page trap's minor mode

`KernelMappingsMatchTheTableAndStayWithinTheBudget` no longer gives memory to exactly the resident
pages, but to random ones, and populates trapped blocks as a fault does. It now runs on four imitated
kernels instead of one, with the same assertions.
| `LeaseTest` gives every node a rank, and partitions so that the side with the store has a copy of every shard. The exit test uses 5 replicas and waits 5 s | Yes. It isolated spares, whose leases protect no worker and are now free | Stricter: it adds minorities that evict, and the model checks every swap of every test |
| `DoctorReportsWhetherTheJobFitsAfterAFailure` expects 1818 MiB instead of 1280 | Yes. It asserted a forecast that omitted twins and the diffs at other homes | Yes, with the same assertions. A new test runs a job through a crash at the forecast limit |

## The etcd client

`ProtobufTest` decodes the same byte strings through protobuf-c, because the parser that it called is gone.
The tests of the managed store pass a version with each member list. No assertion was removed.

## Repeated grants of reserved locks

The history checker allowed one `TDM_OWNER_DIED` per failure and epoch. A replayed rank that acquires a reserved
lock again repeats a report of an earlier epoch, and the checker counted it for the current one (2 of 30,000
seeds). Grants before a replayed process's first commit no longer count. That a report arrives at least once,
and only after a failure, is checked as before.

## Automatic restart as the default

| Change | As strict? |
|---|---|
| The fault suite, the fencing job tests, and tests of a rank that starts again in `main` (finalization, standard input, bindings) pass `--restart phases`. So do the relay tests, whose `ulimit -n` is too low for checkpoints | Yes: that is the mode that they ran in |
| With `TIDEMARK_FAULT_RESTART=auto` the fault suite requires no `TDM_OWNER_DIED`, and counts the processes that continue a history as failures | An addition |
| Breakpoints and their kills use raw system calls, which a replay does not repeat | Yes |
| `run_until_stopped` writes its real process identifier after each restart | Yes. Its tests now run with automatic restart |
| Six steps of the bindings' tests expected the error of the deleted check by comparison | Replaced: five such steps must give the exact result with automatic restart. With `phases` those mistakes are no longer detected |

`Api/NodeKill` runs with `--restart=phases` too. Its rank prints a line and pauses until it is killed, which an
automatic restart repeats faithfully, and its scenarios check a start in `main`. Its assertions are unchanged.

## Removal of shadows

`tests/shadow`, the fault test of shadows, the simulator's sweep with shadows and their fuzz target went with the
feature. The Fortran test of kernels keeps its check of the values and no longer counts elided pages. The test of
discarded diffs with three replicas runs without `--shadows always`.

## Releases without writes

With checkpoints, the history and replication checkers no longer require that a release is saved or fenced if its
interval changed no page, it has no contributions, and its lock is not reserved. They derive that from the requests
alone. Until its process's next grant, a failure after such a release may cause a `TDM_OWNER_DIED`. All other
commits are checked as before.

## Expectations that intended changes outdated

| Change | As strict? |
|---|---|
| `BinariesNeedOnlyBaseLibraries` allows `libprotobuf-c` for the command | It is a new, documented dependency. The list for `libtidemark` is unchanged |
| `StartWithoutANodeNamesTheCommand` sets `TIDEMARK_WORKER_COUNT=2` | Yes. Without it the program starts its own job, which the `Singleton` tests check |
| `KilledNodesLeaveNoProcessAndDoNotAffectTheNextRun` became `...AndOnlyTheNextRunReportsTheLostJob` | Yes. It also requires the refusal, without output, before the run that succeeds |
| `ArgumentsAndReportSurviveSshWithManagedEtcd` expects the warning about a host-local output file | Yes. It allows exactly that warning |

## Sixth review: a05858c to 1b6f570

It covers, by reading, every changed or removed line of existing tests, including the entries above from the
page trap on. Three tests had become less strict. Two are restored, and the third lost its feature.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 39a0017: `LeaseTest` waits 25 s of simulated time for its evictions instead of 15 s | No | **No.** The new partitions meet 15 s with all seeds, and f0956d1 restores it |
| The same commit: other partitions, and 5 s instead of 20 s in the exit test | Yes. With 5 replicas the two survivors now evict the others and have leases again before 20 s; 20 s fails with all 8 seeds | Yes. The wait is a precondition, and the assertions are unchanged |
| `SmallAlternateStackSuffices` had twice the stack under automatic restart | No | **No.** It passes at the original size since d176249, and ca9748a restores it |
| 867176b: six mistakes in phases no longer fail | The comparison that detected them rejected correct programs, and is deleted | **Not with `--restart phases`,** where they now give a wrong result silently, as they do for a rank that starts again in `main`. Five must give the exact result by default; `w(l]K(l]` has no successor |
| The fault suite, fencing, relay, standard input and API tests pass `--restart phases` | No; the default changed | Yes, for that mode. The suite runs with the default mode only on request, and fencing is tested only with `phases` |
| A release without writes is exempt from the simulator's checks of replication and fencing | No; the promise changed, and `guarantees.md` says so | Weaker by exactly that release, and only with checkpoints. The checker derives the exemption from the requests, not from the node's decision. P1 is vacuous for it |
| The history checker's rules for `TDM_OWNER_DIED` and restarts with checkpoints | No | Without checkpoints they are unchanged, except that a lost rank's last process replaces its first, which is the same one there |
| `StartOutsideJobNamesTheLauncher` and `StartWithoutANodeNamesTheCommand` set a launcher's variable | Yes. A program without a launcher is now a job of one worker | Yes: the same message, in the remaining case |
| `Process::wait_for_exit` drops the affinity warning | Yes, under `taskset` | Yes. It drops one line, only for the test run's own mask, and the tests of that warning read the whole output |
| `KilledNodesLeaveNoProcess...` expects a refusal, and then success | Yes. Restarted nodes must not start a lost job afresh | Stricter |
| The SSH test expects the warning about a host's own file | Yes | Yes. It matches the whole error output |
| The command may link protobuf-c | It is a new dependency | The list is still closed, and that of `libtidemark` is unchanged |
| The forecast of 1818 MiB; the measured job uses `list_descendants` | Yes; no | Yes. The function also finds the children of other threads |
| `KernelMappingsMatchTheTable...`, `ProtobufTest`, the tutorial's kill, the sweep's coverage, and the removal of shadows | No | Equal or stricter. Audit messages must occur in the sweep with replay, and the other names in any of three sweeps instead of two |
| The fake node of the worker tests asks for no checkpoints | No; the default changed | Yes: that is the mode that they ran in |

With `--replication replay` the filter also trapped the breakpoints' own system calls, so a replayed rank stopped
at its breakpoint again. c76b73d links the workload as a position-dependent executable, which the filter exempts.

`BulkMeterTest` replaces `RateEstimator`'s two tests, because the estimate now needs 0.5 s or 64 MiB instead of 2 MiB. It
keeps both cases with that much data, and adds delayed acknowledgements and idle time.

`PartialConnectivity` allows 2.3 s for the eviction instead of 5 s. `LargeJobKeepsMostOfEachMachineForWorkersAndTheCache`
expects a larger reserve for a recovery, which now includes a replay's copies of unchanged pages.

`HistoryChecker` no longer takes a return from a barrier for proof that another rank's empty arrival is committed. It
does so at the next commit or output of the rank that returned; see [round-trips.md](../decisions/round-trips.md). Half of the random
scenarios omit four of five contributions, and check the sum of the others.

These changes followed the removal of [two heuristics](../measurements/heuristics.md) and of TLS's record layer for frames:

| Change | Reason |
|---|---|
| `ReturnToAStreamedExtentOpensAllOfIt` allows one fault per block instead of one in all | It tested the removed suspension. Its check of the contents stays |
| The two `ATwinSurvivesTheMoveOfItsPage...` tests and the random scenarios set no `refresh_credit` | The option is gone. The scenarios draw `max_refreshed_block_count` instead. Both tests still fail without the fixes that they cover |
| `SenderUpdatesItsKeyPeriodically` and the checks of `has_partial_record` are deleted | A TLS session now carries three messages. `FrameCipherTest` covers key changes, replays and gaps, and `FrameTest` mutates encrypted streams too |
| `AcknowledgementOfUnsentMessagesIsRejected` encrypts its frame with the exported key | The assertion is unchanged |
| The frame fuzzer requires that no input is authentic under a key | It compared with the mode without checksums, which is gone |

## Seventh review: 8ae7241 to the final check

It covers, by reading, every changed or removed line of existing tests, including the entries above from `BulkMeterTest`
on. No timeout was lengthened, and no seed or workload was replaced to make a fault test pass. Three checks had become less
strict. One is restored, one follows a changed protocol, and one lost its feature.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 7264fc3: the slow disk's test waits for a stall, instead of allowing 15 steps in 1 s | It could pass on a slow machine without a stall | **No,** and it was not listed: any backlog passed. It now requires both. 3 or 4 steps pass the stalled disk (6 samples) |
| e23b00e: `HistoryChecker` defers the proof of an empty arrival | Yes, for the new protocol. It was changed after a sweep had failed | **Weaker by one case:** an arrival without writes or contributions, directly after a release, may be repeated if no rank that passed has had a commit or an output. P1 is vacuous for it, and the clocks are still merged. It first covered ranks that had ended their protection too, and no longer does |
| Odd seeds omit four of five contributions | No, but it never reached an early arrival | Yes. Every barrier's sum is still checked, including the empty ones |
| The simulator requires one status per barrier, and a checkpoint after every failure | No | Stricter |
| `ReplicationChecker` sees messages before their encoding and after their decoding | No; prediction changes the packets | Yes. A backup counts only once its protocol has the entry |
| `ReturnToAStreamedExtent...` allows one fault per block | No; its heuristic is removed | **No,** for the number of faults, which is a cost. The contents are checked as before |
| Scenarios and the two twin tests without `refresh_credit` | The option is gone | Yes. The new draw takes the old one's position, so the other choices of each seed remain |
| `BulkMeterTest` | The estimate's window changed | Yes. A slower link may take twice the data, and tolerances of 0.01 to 0.05% replace those of 1 byte/s; the burst's limit falls from 20% to 1.6% |
| TLS records, key updates, the forged acknowledgement, the frame fuzzer | The record layer is gone | Yes. `FrameCipherTest` and 10,000 more mutated streams replace them |
| `PartialConnectivity` | No | Stricter: 2.3 s instead of 5 s |
| The recovery reserve in `LargeJobKeeps...` | The forecast changed | Yes. It is still an equality, and the bound on the pool is unchanged |
| The fault suite runs in three modes; the fuzzer of process images moved; `RequestBatch` is fuzzed | No | Equal or stricter |

The snapshot tests' worker ignored the request to stop at its first barrier, which a resumed job needs. A rank that moved
exactly at the last barrier did so too, and went on while the others finalized. The request now names the file `stop` by
its modification time, so such a rank obeys it. The checks are unchanged.

## Writes that a failed host's cache loses

`ReplayRepeatsWritesThatWereLostInTheCache` cut committed bytes off a file and expected a replay to write them again. That
is the bug `other_rank_zeroes_or_truncates_file`: another rank's truncation looks the same.
`NoWriteIsLostWithTheCacheOfTheFailedHost` replaces it. At every kill point of three scenarios it reverts each file to its
contents at the last `fdatasync`, and requires the files of an undisturbed run.

## Tests of deleted shortcuts

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| The simulator's allowances for releases without writes and for early arrivals, and the fault suite's for a repeated `TDM_OWNER_DIED`, are removed | Yes | Stricter: a new epoch no longer permits a repeated report. A grant that spans several epochs with failures counts only for those of the first, because the next acquirer may be told of the others |
| `RanksInitializeAndReadTheirStrips...` required that no page is copied or prepared | Claims are gone | **No,** for the transfers, which are a cost: each written page must now move exactly once. The values and the bound on fetches are unchanged |
| Scenarios for partial copies, claims and early arrivals no longer require those branches | The code is gone | Their programs, faults and checked values are unchanged. First writes are now required to move with their contents |
| Every sweep compares backups and checks snapshots, and one in seven seeds has a small `max_uncollected_size` | No | Stricter. The checks draw random numbers, so each seed has another schedule |

## Snapshots, and lost jobs in a store

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| `SnapshotStorage` calls `OwnedDirectory` and `Publication` instead of the deleted cleanup functions | The code is gone | Yes. The expectations are unchanged |
| `CorruptPageIsRefusedWithRemedy` became `CorruptPageGivesPreviousGenerationAndThenRefusal` | Yes: it required the refusal that was the bug | Yes. The corrupt generation is still never used, and two corrupt ones are refused |
| `LocalDisks::take_snapshot` also waits for the log line | A manifest now precedes its confirmation | Yes |
| `UnfinishedJobWithoutNodesIsAnErrorAndNoColdStart` expects an ended record, and that the next run starts | Yes: it required the record that blocked all later runs | Yes. All nodes still exit with 1 within 3 s, and no job starts |
| The simulated store lets epoch 1 follow an unfinished job | Yes, for the same reason | Only if every in-sync replica of a shard has really exited |

## Code that runs again

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| The scenarios of another processor trap `CPUID` from an indirect function's resolver and from `main` | It relied on `.preinit_array` preceding libtidemark's constructor | The assertions are unchanged |
| The invalid `element_kind` of the misuse scenario is 7 | 6 is now `TDM_QUADRUPLE_REAL` | It is still the first invalid value |

## An untrappable instruction

6804d7d: `private_values` executes `RDRAND` from generated code. The instruction in its executable would now make every test of
`restart_jobs.strict` send diffs. `untrappable_instruction_ends_the_job` keeps its assertions.

## The findings

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| `slurm_batch_host_fails` kills the machine's processes in descending order | Yes. In 2 of 4 runs an `srun` outlived its script and cancelled the other machines' steps, which it cannot do after a crash | Yes. The same processes are killed, and the verdict is unchanged |
| `heap_claim_of_failed_process` requires that both tasks finish, not that the ranks swap them | Yes. A claim now reserves the lock, so the restarted rank repeats its own task | Yes. The workload and the kill are unchanged, and it still fails at b9f3803 |
| `concurrent_exclusive_create` races for 1,500 paths while two nodes crash, instead of one path before one crash | Yes. It never killed a rank inside the call | Yes. It also counts removals, and no longer accepts a lost rank |
| `k05_identical_append` holds a `flock` in every second job, and a lost rank counts as the bug | No | Yes. The other jobs are unchanged |
| `OnlyTheFirstWriteOfARunWaitsForTheBackup` counts two more execution points | No. The result of its `open` now waits for the backup too | Yes. The kill still precedes the last commit, and the 101 writes still have one round trip |
| `test_rank_stays_if_the_target_cannot_restore_it` enters a directory beyond `PATH_MAX` instead of a removed one | No, but a removed directory is now restored, so the rank moved | Yes. Its assertions are unchanged |
| The two fixed scenarios of `k07_evicted_rank_writes_files` became `evicted_rank_child_writes_files` | No | Yes. They are unchanged, and the open one also runs with a child |
| The fault tests' breakpoints are ignored by audits and rebuilds | Yes. An audit consumed a breakpoint, so `kill_at_random_times_in_releases_and_barriers` waited for a kill that never came | Yes. The worker itself now reaches each breakpoint |
| `map_and_free_cycles` measures 3,000 cycles instead of 1,000 | Yes. It failed twice under load, with 618 and 749 bytes per cycle. Without `--report`, 24 nodes measured -49 to 335, so the allocator's noise was as large as the margin | Yes. The limits per cycle are unchanged |
| The simulator's polling workers set `has_timeout` | No | Yes. It adds a path, and draws no random number |
| `local_disks_keep_damaged_generation`, `node_fails_before_resume_plan`, `resume_from_local_disks_with_late_spare` and `k09_other_job_removes_generation` pass `--job-id` | No, but they imitate local disks by one working directory per node, which is now part of the default ID | Yes. Nothing else has changed |
| `unequal_slots_memory_forecast` also requires that `doctor` names different sizes for 2 and 8 slots | Yes. It passed without the fix | Yes. Its job is unchanged |
| `AThreadThatAwaitsSigsysPreventsTheFilter` became a third scenario of `AThreadSurvivesTheEndOfAWaitWithATemporarySignalMask`, and `sigwait_thread_before_init` accepts no refusal | No, but such a thread no longer prevents the filter | Yes. Both require success |
| `k38_sigint_handler_killed` also requires that all nodes exit with 130 and all files are closed. `k21_openmp_sum` runs a second job with larger ranks | No, but the second did not show its open bug | Yes. Both only add requirements |
| The harness of `restart_calls` calls `end_signal_deferral()` after its last replayed commit, as the worker does | No | Yes. No assertion has changed |
| `AnotherHostRefusesALocalOutputFileButReadsALocalInput` provides its input, which the program used to write itself | Yes. It required the bug `written_local_file_taken_for_input` | Yes. The kill point and the assertions are unchanged, and the old case must now be refused |
| The harness of `tests/restart_calls` imitates a shared file system from a constructor | No, but a filter of the program's own now prevents checkpoints | Yes. The filter is unchanged |
| `file_that_another_program_has_removed_is_no_failure` of the wrapper tests removes the file itself | Yes. Its wrapper removed the file, so it asserted the silent loss of `k08_wrapper_runs_again` | Yes. The assertions are unchanged, and the old wrapper is a case of that open finding |
| The wrapper tests of a removed, a longer and a replaced file were deleted with their checks, which had lost correct jobs | No | No. The first two are cases of the open `k08_wrapper_runs_again` |
| `k08_wrapper_runs_again` no longer accepts a lost rank, and its Python case is `python_code_before_import_runs_again` | Yes. It accepted lost results with an error | Yes. The workloads are unchanged |
| `wrapper_with_buffered_filter` no longer accepts an unprotected rank, and its control omits the kill | No | Yes. The trigger is unchanged |
| `kill_during_setup_before_init` no longer accepts a notice | Yes. It passed while the bug showed | Yes. Its workload and timing are unchanged |
| `filter_killed_with_last_output` and `nodes_share_input_offset` require status 0, and `wrapper_pipes_standard_input` does so for `read title` | No | Yes. They had also accepted a failed job |
| `test_rank_stays_if_the_target_cannot_restore_it` enters an exited thread's directory in `/proc` instead of one beyond `PATH_MAX` | No, but a long path is now restored | Yes. Its assertions are unchanged |
| The import into `tests/findings` moved the namespaces, the cleanup and shared code out of the scripts | No | Yes. Their limits, timing and workloads are unchanged, and each showed its bug afterwards. The outer timeout is 300 s instead of 600 s |
| `hung_etcd_member_is_never_replaced` no longer accepts a warning in place of a recovery | Yes. A warning is no fix | Stricter |
| `QuartetTest` was deleted with the fourth voter that it tested | No | No. `LostQuorumTest` covers the later fix |
| `k19_purged_tmpdir` accepts a failed start only with the message that names the directory. `DirectoryStoreTest` does not count the new file `identity` | The first accepted any failed start | Yes |

## Eighth review: the findings

Checked by a tester, a model, from the diffs alone. It covers the table above up to `hung_etcd_member_is_never_replaced`, and the
commits below. The table's verdicts hold, except for the first two rows here.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 9d09908: `k05_identical_append` | No | **No.** It ran at most 12 jobs, so the race without a `flock` got 6 instead of 12. It now runs 24 |
| 62eca93: `AThreadThatAwaitsSigsysPreventsTheFilter` | No | Yes for that scenario, but it no longer reaches the refusal "thread N blocks SIGSYS", which remains in the code |
| 11d6e1d: a grant that spans an epoch counts as the report of one failure | Yes; the next acquirer may be told of later ones | Weaker than 2cf712e, because failures of one epoch could be reported separately. bbd1969 restored that |
| 2cf712e: no allowances for empty commits and repeated reports | Yes | Stricter. Only coverage counts of deleted code are gone |
| a0cbc28, 1c78148: claims and partial images | The code is gone | Yes, for values and faults. Without one draw, each seed of `generate_independent_options` gives another scenario |
| 62768e5: wider scenarios | No | Yes. Its checks are additions |
| 62dc616: two more execution points | No | Yes. The kill is still two points before the end |
| df7dc4a, e678a10, 55ddb4c, 1966b9e | No | Yes. They add tests and move helpers, and remove no assertion |
| c827872: the import of the findings | No | It changes no existing test. The scripts' originals are not in the history, and were not compared |

## Ninth review: the last fixes

Checked by another tester, a model, from the diffs alone.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 4b42004: `test_rank_stays_if_the_target_cannot_restore_it` | No, but its obstacle is gone | Yes. It still requires the refusal that names the working directory, and the remaining steps. `long_working_directory` covers long paths after a crash, but not in a move |
| a4104e7: `k05_identical_append` | It had too few jobs | Yes. Each variant gets 12 jobs, and its time limit has doubled with their number. The assertions are unchanged |
| ddec9d0: `SkippedGenerationDoesNotReplaceTheResumedOne` | No, but it lacked a new input | Yes. It passes the checksum that `SnapshotService` passes, and has the same assertion. The new rule covers only barrier 1, so generation 2 still depends on the old one |
| d2a7810: `wrapper_with_buffered_filter` | Yes. It accepted an unprotected rank | Stricter, with the same trigger. Only its control is weaker: it no longer kills a node under a line-buffered filter |
| ddab6ed: `k08_wrapper_runs_again`, `python_code_before_import_runs_again` | Yes | Stricter. All five commands remain, and each needs status 0 and all rows |
| 01d7b78: three wrapper tests deleted | No | **No**, as its row says. Two are now cases of a test that is expected to fail, where the rows are lost with status 0. No test has the file that `mv` replaces |
| 01d7b78: `background_command_dies_with_protected_rank`, which has no row above | No | Yes. It accepts a second wording of the same cause |

## Review of the store's fixes: afc1df2c to 7db87321

The tester of these fixes, a model, had written none of them.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `k19_purged_tmpdir` accepts a failed start only with the message about `--membership-directory` | Yes. It accepted any | Stricter |
| `DirectoryStoreTest` subtracts the file `identity` from its count | No, but that file is new | Yes. The bounds are unchanged |
| The simulated cluster checks each record against `compute_max_record_size` | No | Stricter |

No test was deleted, and `k18_three_replicas_two_crashes` is unchanged. docs/guide/operations.md now requires one `TMPDIR` for the nodes of
a job on one host, which no promise did, so that case is the open finding `tmpdir_differs_on_one_host`.

## A restart inside a split barrier

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `FileLocks.SuccessorInASplitBarrier*` | Yes. Two of them required that the successor loses its token | Stricter. It must keep the token, and get the barrier's grant |
| `AnAppendThatHasLostItsLockIsRepeatedOrNamed` deleted | No, but no successor lacks its token any more | The tests above cover that |
| The simulator's check of P5 exempts the `Granted` for a predecessor's arrival | No, but that reply was part of `Initialized`, which it did not cover | Yes. The history checker still checks that barrier's completion |

Another tester, a model, has checked these rows from the diffs and agrees. It has also checked these:

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 5263b8e: a replayed model worker awaits `Granted`, also in the final barrier | No, but the protocol has changed | Yes. The checks of completion and reductions move to that grant, and only that grant is exempt from P5 |
| 61d27ef: the simulated node delivers an interruption without the checks of a grant | No | Yes. It grants nothing, and the real grant is checked as before |
| f8fb65d: `support/slurm_network.sh` | Yes. Its wait for a namespace never waited | Yes. Only the quotes differ |

## Review of the wrapper fixes

Their tester, a model that did not write them, checked these.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| d5d655b: `wrapper_input_pipe_loses_rank` | Yes. It accepted an unprotected rank | Stricter, with the same trigger |
| d5d655b: `wrapper_pipes_standard_input` | No | Stricter. It adds a job and a required status |
| ce6b152: the size checks of `wrapper_test.py` run without the guard | Yes. They required a lost rank | Yes. The assertions are unchanged, and guarded jobs need their exact files |

## Changes for the replicated result of each write

The tester of these fixes (a model) agrees with both verdicts. `move_leaves_setup_file_behind` only gains cases. `returning_host_fails_in_wrapper`
gains a mode and an assertion; its deadline for the setup rose from 40 to 90 s, and now covers two jobs.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `OnlyTheFirstWriteOfARunHasAnIntent` replaces `...WaitsForTheBackup` | Yes. It required the omission that repeated a write | It bounds the transfers, and requires the same divergence inside the last write |
| `AWriteWithoutAResultIsNotRepeatedOverOtherBytes` kills inside the write | No, but a finished write now has its result | Yes, with the same assertions |

## The checks of terrain files, and the wait in `job.sbatch`

d1a05a16, fabffbba and a15740c3 only add tests, and weaken no promise.

## The setup of a Slurm finding

`slurm_outage_requeues_healthy_job` skipped its wait for a network namespace, because a pattern was not quoted. The setup is now
`support/slurm_network.sh`, with the quotes. The fault and the assertions are unchanged.

## Signals across a restart

Reviewed by the tester of those fixes (a model), who did not write them. No document promises less than before.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 83dd79b: `sigterm_effect_outlives_worker` renames instead of writing | No. That case is fixed | Yes. `write_exit` must now pass in `sigterm_handler_prints_and_exits`, which compares the same jobs as before |
| ff76f58: `output_after_handled_signal` waits for the sleep | Yes. A delay did not ensure its trigger | Yes, with the same assertions |
| 22fdbd1: the wrapper of `signal_before_restore_under_wrapper` creates a marker | Yes. The guard suppressed its `rm` | Yes. The wrapper still gets one signal, and the job must finish |

## A new file after `SIGTERM`

`sigterm_exit_calls_are_skipped` no longer writes a new file in its last scenario, because that part of its fix was undone. It is
not as strict. The open `sigterm_exit_leaves_new_file` requires that such a job continues, and `sigterm_exit_truncates_file` that it gives no wrong result.

## Review of all changes from b9f3803 to 324e841e

The reviewer, a model, wrote none of them. It read every file of `tests` with a changed or removed line. No timeout was
lengthened, no seed was dropped, and no existing test was disabled.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `faults`: `checker.py`, `jobs.py` and `cached_pages_test.py` without `repetition_count` | Yes. It accepted a repeated report | Stricter |
| `faults/campaign.py`, `lock_counters.h`, `lock_tests`, `sweep_tests` | Partial images are deleted | Yes. Only their counter and a comment are gone |
| `faults/history.h` | Yes. An audit consumed the worker's breakpoint | Yes. Each kill now reaches the worker |
| `etcd/connect_proxy_test` | No, but the proxy needs a password | Stricter: the same six requests, and two more tests |
| The fixtures of `managed_store_test`, `raster_formats_test` and `call_log_test` moved to headers; `store_node` | No | Yes. The moved code differs only in parameters |
| `region_scenarios` | Yes, it was within the allocator's noise | Yes, for a leak per cycle. A growth that stops may be three times as large |
| `formation_test`, and the store in `membership/cluster.cpp` | Yes. It required the record that blocked later runs | Yes, with the same status and time. Fencing is now also checked behind firewalls between hosts |
| `random_fault_test` | No | Yes. Old seeds have the same layout and draws |
| `first_move_tests`, `consistency_test` | Claims are deleted | Yes, for values and faults. They no longer forbid copies, which are a cost |
| `staging_tests`, `slow_disk`, `test_proxy`, `fake_node.h`, `directory_store_test`, `misuse_scenarios` | No | Yes. No assertion has changed its meaning |
| `restart_tests`, `model_log`, `replication_checker` | Early arrivals and unsaved releases are deleted | Stricter. Every commit must be saved, and every record is chained |
| `EmptyArrival.IsNotRepeatedAfterItsBarrierHasFreedARegion` | Its counter is deleted | **No**: nothing showed that a rank was replayed. Restored with `replay: started` |
| `history_checker`: `TDM_OWNER_DIED` | Yes | Stricter across epochs. Two failures during one wait may now give two reports in one epoch, as F8 permits |
| `call_log_test`: lost writes, local inputs, and runs of writes | Yes; see above | Yes. Lost caches are now tested only on a shared file system, since a local file's host must have survived |
| `memory_scenarios` | Both functions are deleted | Yes. `AnAbsentWorkingDirectoryIsNamed` has the removed assertion, and the bounds of the ten cycles are unchanged |
| `private_values`, `scenarios.cpp`, the snapshot tests | See above | Yes |
| 01d7b78: three wrapper tests | No | **Restored.** `wrapper_test.py` has the three scripts, which must now keep the files; they fail without the guard. The unguarded cases lose rows with status 0, and are the open `unguarded_wrapper_destroys_output` |
| 8fa9a23: a new file that no rank reads | No | **Restored** as a job of the open `sigterm_exit_leaves_new_file`, but without the second signal |

`run_scenario` of `support/scenarios.sh` omits its fault if a rank is unprotected. Of the 84 fixed scripts that call a function of that name, seven had
such a job. The manual of 0.2.0 excluded five of them. The others now have the open `own_seccomp_filter_loses_rank` and
`long_file_path_loses_rank`. A later loss of protection in any other of those scripts would still pass. Each bug's file has the verdict
on a script that accepts a lost rank. `mlockall_in_worker` and `zero_copy_send_from_shared_array` no longer accept a refusal.

The tester of the wrapper fixes (a model) reviewed f9a6a641 and ead57a5b. They change or delete no test: they add cases, and mark unchanged
scripts as fixed. No document promises less. `broadcast_input_blocks_nodes` has since gained the variable `NODE_OPTIONS`, which is empty in its own run.

## Remaining gaps

- Since e08491c, the simulated node repeats an acquire after any `TDM_TIMED_OUT`, even without a
  `CancelRequest`. The history checker used to reject that reply.
- `SplitBarrierPhases.ValuesOfThePreviousBarrierAreRefusedBetweenTheHalves` asserted the refusal that was the bug. The two tests of
  `tests/bindings/split_barrier_test.cpp` replace it: they compare the values after a restart, and expect the refusal where none can be served.
- `tests/bindings/workers/phases.cpp` and `condition_wait_drops_checkpoint_request` need an unprotected rank. `system("true")` no longer
  makes one, so their commands now print an empty line.
- `large_rank_replays_its_joined_threads` asserted that a rank over 32 MiB takes few checkpoints, which caused `k21_openmp_sum`.
  It now asserts that it takes them, with the same kill and the same check of the result.

The tester of these fixes (a model) reviewed the last three entries. The tests of the split barrier and of the large rank asserted the bugs, and
their replacements are as strict. The printing commands keep the state that those tests need. `k03_fallback_to_main` passes only because
its trigger no longer unprotects the rank; `fallback_to_main_without_position` keeps that bug open.

`working_directory_remounted` waits for two further checkpoints of rank 1 instead of 8 s. It still fails without its fix.

`process_group_after_restart` asserted that a program with its own seccomp filter is unprotected, which was a bug. It now asserts
that it is protected, so its node is killed too.

`AnAbsentWorkingDirectoryIsNamed` made its directory absent by a rename, which a restore now follows. It removes the directory
instead, and expects the same message.

A tester of fixes (a model) reviewed the changes to split barriers, rasters, Slurm's identifiers, lock probes, polling, capacity and refused regions.
They removed no assertion. `EXCLUSIVE_TESTS` changed no test's limits, workload or assertions, and every test still runs; those tests only lose the load of others.
In `worker.SplitBarrierRestart.*`, that tester made the predecessor's loop begin with a second half, and named the read-only releases as such. The assertions are unchanged.

`frozen_tmpdir_stalls_recovery` waits up to 30 s for the warning, instead of sleeping for 10 s.

Another tester of fixes (a model) reviewed the last two changes, and made both tests stricter:

- The wait is right, because no promise limits the warning to 10 s. But trigger and control both ended at the warning, before the crash.
  The script now requires the warning, and a recovery after the thaw. The open `crash_with_frozen_tmpdir` has the crash before the thaw.
- The old fixture of `worker.SplitBarrierRestart.*` was wrong for an arrival that ends a step: it did not say where the second half is.
  The new one weakened `ReleasesBeforeTheSkippedArrivalKeepItsMark`, which passed without `record.next_phase != 0` in `add_position`.
  That test now passes `spans_steps=false`, and fails without that condition.

## The last crash of six restart tests

`restart_jobs.call.files_that_grew_or_changed_end_as_without_faults` failed on a loaded machine with `restart_count=4` instead of 3.
The test was wrong: it restarted the crashed node, and a job that ends late enough moves the rank back, which is a restart (F12).
`crash_node_of_rank`, the last fault of all its six callers, now leaves the node down. The counts stay exact.

## Local files on another host

The tester of the local files' fixes (a model) reviewed `working_directory_remounted`. Its 8 s only assumed a checkpoint after the remount, which the count now
requires, so it is as strict. The other scripts of those fixes only gained scenarios. That tester copied the first scenario of the open `shorter_refill_loses_rank`,
which now passes, to `unneeded_local_file_loses_rank`, and added one with a compound command that still fails.

The store directory of `DirectoryTest` has a unique name, because `LocalStore` now finds a file by that name. No assertion changed.
`third_checkpoint_copy_unused` thaws its disk only for `restart_waits_for_hung_disk`. Their tester (a model) found both as strict as before.
`ChunkedMapping.GroupedChunksKeepTheirFileOffsets` uses a file offset instead of the stride, which no longer exists.

## Filters, renamed directories and unprotected scenarios

The tester of the fixes for copied inputs, filters and renamed directories (a model) reviewed four changes by others.

| Test | Verdict |
|---|---|
| `process_group_after_restart` | The old assertion required a bug. The new one is stricter, because the filter must survive a crash |
| `AnAbsentWorkingDirectoryIsNamed` | As strict: the status and the message are the same. `renamed_working_directory_loses_rank` covers the rename |
| `crash_node_of_rank` | The old helper was wrong. All six callers crash a node last, and keep their exact counts. None asserted that the node returns |
| `run_scenario` | Stricter: an unprotected rank fails it, instead of omitting the fault. Five scripts accept such a rank explicitly |

That tester removed `kills_unprotected_rank` from `own_seccomp_filter_loses_rank` and `long_file_path_loses_rank`, which now require
the protection and wait for it like the others. `renamed_working_directory_loses_rank` mounts its own ext4, because it needs birth times.

## Handlers, cancellation and timers

The tester of the fixes of signals (a model) reviewed those fixes' tests. None was deleted or weakened: `termination_effects.c` only gained scenarios.
docs/guide/operations.md now loses a rank after any other write to a file that its exit has extended, which R1 does not allow, so `sigterm_undo_after_unrelated_write` is open.

## Threads' listings, clocks and mapped inputs

The tester of those fixes (a model) reviewed their tests. None was deleted or weakened: the scripts only gained scenarios, and
`thread_examines_changed_directory` prints the same file's value on rank 1 instead of rank 0. docs/reference/restart.md now gives a replayed thread
a directory's present status, and lets a protected rank fail on a thread's clock reading. R1 and R7 allow neither, so
`thread_sees_later_directory_status` and `committed_thread_clock_loses_rank` are open.

## Partial fixes of signals and threads

`handler_backtrace_loses_rank`, `timed_acquires_exceed_call_log` and `thread_barrier_after_sleep_unprotects_rank` passed after partial fixes.
They stay open with the remaining triggers: another unwinder, clock readings, and a spinning initial thread. `handler_backtrace_is_replayed`,
`timed_acquires_are_all_logged` and `second_thread_commits_after_events` have the fixed ones. `sigterm_handler_prints_and_exits` is unchanged and open
again, and `sigterm_handler_message_appears_once` has its four jobs that pass.

The tester of these fixes (a model) reviewed the scripts. None of the old ones was wrong, and each earlier trigger still runs.

| Script | Verdict |
|---|---|
| `handler_backtrace_loses_rank`, `sigterm_undo_detects_other_writer` | Stricter: they only gain jobs |
| `timed_acquires_exceed_call_log` | As strict. Its earlier trigger is `slow`, so CI does not run it |
| `thread_barrier_after_sleep_unprotects_rank` | As strict. Its control omits the events besides the spinning |
| `openmp_single_barrier_unprotects_rank` | The same job |
| `sigterm_handler_prints_and_exits` | CI no longer requires its job `write_exit`. That lost rank is a regression, which replaces lost data with status 0 |

The manual promises no less. Its removed list of exits that lose a rank is in the known issues.

## The exit beside a hung checkpoint disk

`hung_disk_blocks_worker_exit` runs the unchanged scenario of `third_checkpoint_copy_unused`, and passes. The latter stays open, and now
starts its program through a wrapper, with which the job still waits for the disk.
A reviewer (a model) accepts this: the old scenario keeps its limits and assertions, and the wrapper shows the same cause. Both scripts check only
node 2's status, so neither shows that the node of the hung disk cannot exit. The README says so.

## The kill in a wrapped rank's replay

`restart_jobs.solver.wrapped_program_survives_a_kill_in_its_replay` raised `ProcessLookupError` in 10 of 121 runs, although its job reported no
second failure. The restored process that it had selected had already exited. It now selects the next one, so it still kills a restored process.
A reviewer (a model) confirmed that a short restore precedes the successor, and that the assertions are as strict. Two gaps remain: the retry could
hide a successor that dies by itself within 10 ms, and, as before, the kill can hit the short restore instead of the replay.

The auditor below has since removed the retry. The test ignores the child of the guard's starter, so it kills only the successor, and fails if that
has died by itself. It passed 60 times in a row, each time with the kill before the job's next step. No second reviewer has checked this change.

## The simulator's count of reported dead owners

The checker rejected seed 205082 with `--conditions-and-snapshots --link-stalls`, and that was first taken for a repeated `TDM_OWNER_DIED`.
The trace shows the first report of another failure, which happened after the previous grant had been decided. The checker had attributed it to that
grant: it advanced a waiter's count only at epochs, and so skipped the epoch in which the grant was decided if the previous holder's release was
acknowledged later. It now keeps the count of each epoch, and selects one at the grant by the same rule. A [history](pinned-seed.md) has replaced the test of that seed.
A reviewer (a model) accepts this. From reading, the new count is lower than the old one only if the old rule skipped an epoch with an unreported
failure, and otherwise equal or higher. The old checker rejects the seed. With a token that keeps its dead owners after a grant, the new one still reports P4.

## The pauses of a separate input producer

`slow_input_producer_loses_restartable_rank` has two new variables for its variants. Their defaults keep its input, its delay and its assertions.

## The comparison of copied inputs is undone

`equal_local_input_loses_rank` is open again. Its jobs `written` and `different` moved unchanged to `changed_setup_input_is_replaced`, and so did the
job of `changed_local_input_is_replaced`. That script stays open, with an input that is older than the program.

**Verdict of the tester of these fixes (a model).** The old tests were right. The moved jobs are as strict, and the open scripts still fail.
CI no longer requires `equal_local_input_loses_rank`, which is the cost of the undo.

## The existence of a lost file

A `stat` of a lost file that the rank keeps now loses it. The jobs `rename` of `local_file_status_on_other_host` and `unrelated_command` of
`local_file_of_command_on_other_host` were right, and moved unchanged to the open `optional_local_cache_loses_rank`. Both scripts are less strict:
the first accepts a lost rank in that job, and the second checks only the listing. The jobs of three open findings that now pass moved to
`stat_reports_removed_local_file`, which accepts a lost rank, `command_reads_lost_local_file` and `compound_removal_loses_rank`. Those findings stay open with other jobs.

Verdicts of the tester of these fixes (a model):

| Script | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `local_file_status_on_other_host`, `local_file_of_command_on_other_host` | No | **No.** Two correct jobs that CI required are now lost, against R1. That is a regression, kept as [the cost of a fix](../bugs/lost-file-regressions.md#still-open), and no correction of a test. Both jobs are unchanged in the open script |
| `removed_local_file_exists_on_other_host` | No | **No.** Its old jobs required the result, and `stat_reports_removed_local_file` accepts their loss. `shorter_refill_loses_rank` still requires the result of `removal_by_script`, but no script requires that of `existence` |
| `shorter_refill_loses_rank`, `subprocess_local_file_on_other_host`, `directory_listing_loses_rank` | No | Yes. Scripts that must pass have their old jobs, with the same expectations |
| `optional_local_cache_loses_rank`, `thread_sees_later_directory_status`, `tmpfs_listing_on_other_host`, `directory_listing_skips_entries_on_other_host` | No | Stricter |

## Review of all changes from 324e841e to 82332ed9

The auditor of the known issues, a model, wrote none of them. It read each change to a test, also to those that are new in this range.
Only one had to be made strict again.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `frozen_tmpdir_stalls_recovery` | Yes. It passed at the warning, before its crash | It allows 30 s for the warning instead of 10 s, which nothing promises. It now requires both the warning and a recovery |
| `process_group_after_restart`, `own_seccomp_filter_loses_rank`, `long_file_path_loses_rank` | The first required an unprotected rank | Stricter: each requires the protection, a kill and the result |
| `replaced_working_directory`, `renamed_working_directory_loses_rank` | No | Yes, with the same fault. The own ext4 hides file systems without birth times, which the known issues name |
| `AnAbsentWorkingDirectoryIsNamed` | Yes. It required a loss after a rename | Yes, with the same status and message |
| The simulator's `max_unconfirmed_request_count` | No, the option is new | Yes. It draws no random number, so the seeds keep their scenarios. 60% get a window of 1 to 3, which can change their schedules, and the others the default |
| `crash_node_of_rank` | Yes. A move back added a restart | Yes for the counts. Those tests no longer have a returning node, which the users of `crash_node` keep |
| The retry in `kill_in_replay` | Yes | **No**; see [its section](#the-kill-in-a-wrapped-ranks-replay) |
| `EXCLUSIVE_TESTS`, and the order of `.ci/run` | No | The assertions are the same, but the tests meet less load |
| `run_scenario`, `mlockall_in_worker`, `output_with_read_only_mode`, `restart_file_replaced_while_open`, `zero_copy_send_from_shared_array`, `process_substitution_after_restart`, `EmptyArrival` | Yes. They accepted a refusal, or omitted their fault | Stricter |
| `SplitBarrierRestart.*` | Yes, in its fixture | Yes, since 6bdf4b0a |
| `directory_listing_skips_entries_on_other_host`, `replaced_output_on_fuse`, `firewalled_etcd_ports_go_unnoticed`, `DirectoryTest` | No | Yes. Only their setup has moved or changed |
| `one_host_drops_large_packets` is open again | No | The script is the same, but CI no longer requires it to pass |

All other changes only add scenarios.

## Fixed scripts that accepted an unprotected or lost rank

The same auditor compared them with the manual at b9f3803.

| Script | That manual | Result |
|---|---|---|
| `background_command_before_init_dies_silently` | "A subprocess" unprotects until it has ended | Stays fixed. It no longer accepts the loss of a protected rank |
| `high_pipe_from_setup_is_lost` | So does "An open socket or pipe" | Stays fixed |
| `descriptors_from_900_are_not_restored` | Reserves "descriptors from 900", and lists one as a reason | Stays fixed |
| `lowered_descriptor_limit_loses_rank` | "`ulimit -n` below 1024" is never protected | Stays fixed |
| `unshared_semaphore_unprotects_rank` | Excludes a mapping "that is shared with another process" | That covers `shared`, but not `named`, which is the open `named_semaphore_unprotects_rank` |
| `updated_host_mapping_is_stale` | Excludes only writable mappings | The loss is the open `updated_host_mapping_loses_rank` |
| The 13 users of `check_survival` and `check_result` | | All continue today, so `rank_failure.sh` now requires that |



## Verdicts on the tests of the clients and tools

By the tester of the clients' fixes (a model), which wrote none of these changes. Each fixed test passed six runs of six.

| Change | Verdict |
|---|---|
| `rank_failure.sh` requires the rank's survival | Accepted, and stricter. It only deletes ways to pass, in its 13 users and in `background_command_before_init_dies_silently`. No script reads the deleted copies of the output |
| `kill_in_replay` kills only the successor | Accepted. The old test was wrong: it could kill the restore that lists the outputs, and retried if the successor had died. The limits, the workload and the seed are unchanged. It no longer covers a kill of that first restore by chance |
| `filter_killed_with_last_output`, `export_truncates_standard_output` and `resume_resets_last_rank_position` | Accepted. Each keeps its trigger and adds others. The last now requires the refusal, which was one of its two ways to pass |
| The open `converted_text_scale_factor_ignored` converts to `Float32` | Accepted. That trigger remains, and `RasterSources.ConvertedIntegersWithTextualScaleFactorAreRefused` has the earlier one |

## Wrappers, filters and setups

Four open scripts passed after partial fixes, and now have a trigger that remains. Their earlier triggers are in fixed scripts.

| Open script | Its trigger now | The earlier trigger |
|---|---|---|
| `unguarded_wrapper_destroys_output` | Also an overwrite of the same size | `unguarded_wrapper_removes_output` |
| `wrapper_renames_unknown_output` | The wrapper keeps the new file open | `wrapper_rotates_other_rank_output` |
| `wrapper_reads_stale_file`, and so `stale_wrapper_file_exits_with_0` | Fewer lines in each run | `second_restart_keeps_wrapper_file` |
| `filter_with_variable_width_repeats_lines` | More letters instead of digits | `filter_with_wider_numbers_repeats_lines` |

`kill_during_setup_before_init`, and so `setup_output_repeated`, expects status 1 if the job reports the repeated append.
`StreamMergerTest.LineThatAFilterRepeatsWithALongerTimeIsADivergence` expected an error. `RestartedFilterMayAddTimesOfAnotherWidth` replaces it, and requires the exact output.
`Output.IncompleteLineAppearsWhileTheJobRuns` expected the added newline of `binary_output_gains_newline`. It now expects exactly the program's bytes.

The tester of these fixes, a model that did not write them, reviewed the changes.

| Test | Verdict |
|---|---|
| `unguarded_wrapper_destroys_output`, `filter_with_variable_width_repeats_lines` | As strict. The fixed scripts have the earlier triggers and checks unchanged |
| `wrapper_renames_unknown_output` | As strict. `wrapper_rotates_other_rank_output` also checks the renamed file |
| `wrapper_reads_stale_file`, `stale_wrapper_file_exits_with_0` | As strict, but [their fix lost data](../bugs/second-restart-replaces-rank-output.md). The tester undid it, restored the earlier script, and deleted its copy `second_restart_keeps_wrapper_file` |
| `kill_during_setup_before_init`, `setup_output_repeated` | Accepted. Status 0 was part of the bug, status 1 needs the message, and the comparisons are unchanged |
| `RestartedFilterMayAddTimesOfAnotherWidth` | Stricter. `LineThatAFilterRepeatsWithOtherLettersIsADivergence` still covers the error |
| `Output.IncompleteLineAppearsWhileTheJobRuns` | The old expectation was the bug. The new one is as exact |

The documents' changes weaken no promise. Two losses that they omitted are now the known issues `stopped_job_drops_incomplete_line` and `shared_setup_log_fails_job`.

## The final newline, and the testers' own changes

A reviewer (a model) read and accepted these. `LogsAnUnchangedPageOnceHoweverOftenItIsEvicted` expected a newline that its program does not print.
`wrapper_reads_stale_file` has its earlier script again. `slow_input_producer_loses_restartable_rank` has parameters with unchanged defaults.
`converted_text_scale_factor_ignored` has the remaining trigger, and a unit test has the fixed one.

The new second job of `filter_killed_with_last_output` timed out on a slow machine, because its filter started 2,000 processes. That filter now
prints all lines 3 s after the end of its input. The first job is unchanged.

## Two messages for an absent file

`absent_open_file_is_named_and_not_created` failed once, because the check of output sizes reported the removed file before its reopening did.
Both messages lose the rank and name the path, as R15 requires, so the test now accepts either.
