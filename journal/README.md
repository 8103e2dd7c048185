# Journal

One entry per design decision: the problem, the options with their numbers, and the wrong guesses.
Entries describe the code as it was when they were written; [docs/](../README.md#documentation)
describes it as it is.

The first complete version, tagged `baseline`, is commit `b86ede7aaed59bdeee379331bb463320ef8bd99d`.

| Area | Entry | Subject |
|---|---|---|
| Background | [reading](decisions/reading.md) | TreadMarks and home-based lazy release consistency |
| Protocol | [protocol](decisions/protocol.md) | Seals, logs, twins, notices, barriers and homes |
| | [combined-pages](decisions/combined-pages.md) | Pages that every node uses |
| | [page-pushes](decisions/page-pushes.md) | Patches, early diffs, and push against prefetch |
| | [shared-pages](decisions/shared-pages.md) | Layers, and tiles and columns at the users' size |
| | [small-diffs](decisions/small-diffs.md) | The protocol thread's cost for each diff of a column strip, and the start |
| | [page-order](decisions/page-order.md) | Numbering the pages of column strips by column, behind a switch |
| | [dense-blocks](decisions/dense-blocks.md) | The node's work for blocks with many rows, and the rest of a column step |
| | [checked-records](decisions/checked-records.md) | Delta records for pages with several writers, and backups that write them |
| | [first-writes](decisions/first-writes.md) | The start and the end of a job: claims, gaps, pins, and homes from first fetches |
| | [regions](decisions/regions.md) | Freeing and mapping many regions |
| | [locks](decisions/locks.md) | Handovers, many locks, and pages in grants |
| | [early-release](decisions/early-release.md) | Passing a contended lock on before its release is replicated |
| | [round-trips](decisions/round-trips.md) | The sequential round trips of a step |
| | [idle-polling](decisions/idle-polling.md) | Polling on idle cores while a hypervisor wakes them slowly |
| | [collectives](decisions/collectives.md) | Array reductions, broadcasts and weighted partitions |
| | [reductions](decisions/reductions.md) | Many reductions at one barrier |
| | [shadows](decisions/shadows.md) | Replicating a step by running it again |
| Diffs | [diff-predictors](decisions/diff-predictors.md) | Predictors and packing of delta records |
| | [diff-speed](decisions/diff-speed.md) | Speed of encoding and applying |
| | [stencil-prediction](decisions/stencil-prediction.md) | Predicting diffs from neighbouring cells and arrays |
| Workers | [write-tracking](decisions/write-tracking.md) | Spans, huge pages and the mapping budget |
| | [compact-twins](decisions/compact-twins.md) | Keeping only the old bytes of a staged page |
| | [worker-read-ahead](decisions/worker-read-ahead.md) | Read-ahead, and which pages a worker keeps |
| | [worker-channel](decisions/worker-channel.md) | The channel between a worker and its node |
| | [system-calls](decisions/system-calls.md) | System calls and foreign `SIGSEGV` handlers |
| | [memory-budget](decisions/memory-budget.md) | One budget for a node and its workers, through a failure |
| | [address-space](decisions/address-space.md) | Chunked views, resource limits and valgrind |
| | [large-reads](decisions/large-reads.md) | Bounded input logs for scans of the grid and for large input files |
| | [heap](decisions/heap.md) | The shared heap |
| | [bindings](decisions/bindings.md) | Fortran and Python |
| | [compiler-support](decisions/compiler-support.md) | Keeping compilers from using stale values after a barrier |
| | [phases](decisions/phases.md) | Commits that a position does not describe, and resumes that do not fit |
| Transport | [transport-connections](decisions/transport-connections.md) | Connections, resets and stalls |
| | [overload](decisions/overload.md) | Handshakes and suspicions in a large job that is slow |
| | [transport-performance](decisions/transport-performance.md) | Latency, rate and memory |
| | [encryption](decisions/encryption.md) | Encryption between nodes, and its cost |
| | [address-selection](decisions/address-selection.md) | `--network`, and hosts with several addresses |
| Membership | [membership](decisions/membership.md) | Forming and ending a job |
| | [failure-detection](decisions/failure-detection.md) | Deciding whom to evict |
| | [liveness](decisions/liveness.md) | Heartbeats under load, and hung protocol threads |
| | [fencing](decisions/fencing.md) | Keeping an evicted rank from writing to its files |
| | [recovery](decisions/recovery.md) | Copying shards while the job runs |
| | [placement](decisions/placement.md) | Placement of shards |
| | [slow-machines](decisions/slow-machines.md) | Machines that pause, return or start late |
| | [delayed-swaps](decisions/delayed-swaps.md) | Evictions that the store executes late |
| | [membership-directory-store](decisions/membership-directory-store.md) | Compare-and-swap in a directory |
| | [drain](decisions/drain.md) | Taking machines out of a running job, and the pauses of a move |
| | [failure-domains](decisions/failure-domains.md) | Backups and etcd members across racks, and the size of a record |
| | [directory-ownership](decisions/directory-ownership.md) | Keeping a resumed job apart from its predecessor, without file locks |
| | [etcd](decisions/etcd.md) | The store on etcd members that the nodes run |
| | [Checking the store](decisions/store-checks.md) | How a job and `doctor` prove that the membership store would work |
| Restart | [automatic-restart](decisions/automatic-restart.md) | The input log and the replay of a worker |
| | [restart-contract](decisions/restart-contract.md) | Exact, unverified or refused: why, and what the checks found |
| | [wrappers](decisions/wrappers.md) | Restoring a program without its wrappers |
| | [restart-layers](decisions/restart-layers.md) | The layers of `src/restart`, and its process resources |
| | [paths-on-another-host](decisions/paths-on-another-host.md) | Four classes of paths, the private `TMPDIR`, and traced subprocesses |
| | [unverified-mark](decisions/unverified-mark.md) | Finishing a job whose result cannot be verified |
| | [second-starts](decisions/second-starts.md) | When a second start of the command is exact |
| | [replayed-stores](decisions/replayed-stores.md) | Stores of a replay that no commit hashes |
| | [process-image](decisions/process-image.md) | Saving and restoring a process without privileges |
| | [call-log](decisions/call-log.md) | Output that happens once, and enforced determinism |
| | [checkpoint-transfer](decisions/checkpoint-transfer.md) | Getting checkpoints and inputs to the backups, reserved locks, moves and standard output |
| | [deterministic-openmp](decisions/deterministic-openmp.md) | Parallel regions that a replay may pass, and their audits |
| | [interval-checkpoints](decisions/interval-checkpoints.md) | A checkpoint before an output that follows an event |
| | [commit-checkpoints](decisions/commit-checkpoints.md) | A checkpoint in place of the input log of column strips |
| | [checkpoint-costs](decisions/checkpoint-costs.md) | Finding the changed pages of a commit checkpoint, and the semaphore of Numba |
| | [shared-chunks](decisions/shared-chunks.md) | Storing and sending the libraries of all checkpoints once per node |
| | [automatic-replication](decisions/automatic-replication.md) | When replay adds no risk, one replay for a rank and its pages, and the differences from diffs |
| | [replication-by-replay](decisions/replication-by-replay.md) | Unsent pages, and where a step's time goes without their diffs |
| | [deferred-copies](decisions/deferred-copies.md) | Before-images and hashes in the cache, instead of a copy into the primary in each step |
| | [exclusive-pages](decisions/exclusive-pages.md) | Pages without a copy, hashes or protection per step, behind a switch |
| | [tiled-arrays](decisions/tiled-arrays.md) | Declared tiles and halos, so that each page has one writer |
| | [tile-checks](decisions/tile-checks.md) | How reads of undeclared cells are found, and which are not |
| | [tile-packing](decisions/tile-packing.md) | Where the step and the start of tiled arrays go, and what each change gained |
| Snapshots | [snapshots](decisions/snapshots.md) | Design and cost of snapshots on disk |
| | [snapshot-traffic](decisions/snapshot-traffic.md) | What a snapshot sends, and what waits for it |
| | [snapshot-local-disks](decisions/snapshot-local-disks.md) | Local disks, power loss and other worker counts |
| | [process-snapshots](decisions/process-snapshots.md) | Process images, the undo journal, the stop and the fallback |
| | [snapshot-lineage](decisions/snapshot-lineage.md) | One lineage owns a snapshot directory |
| | [rollback-plan](decisions/rollback-plan.md) | A rollback that changes only what it has proved to be the job's |
| | [file-states](decisions/file-states.md) | Checking the files and the undo journal at a resume |
| | [images-on-local-disks](decisions/images-on-local-disks.md) | Process images and undo journals without a shared file system |
| Launching | [launching](decisions/launching.md) | What survives the launcher |
| | [sigterm-is-a-kill](decisions/sigterm-is-a-kill.md) | Why handlers of `SIGTERM` run only when the job stops |
| | [process-state-allow-list](decisions/process-state-allow-list.md) | Refusing the calls whose effect no checkpoint restores |
| | [coarse-clocks](decisions/coarse-clocks.md) | Replaying a loop that polls a clock |
| | [output-by-offset](decisions/output-by-offset.md) | Exact output and input without a launcher |
| | [signals-and-streams](decisions/signals-and-streams.md) | Shutdowns, wrappers, standard input and incomplete lines |
| | [diagnosis](decisions/diagnosis.md) | Diagnosis and Slurm |
| Verification | [simulator](decisions/simulator.md) | The seeded simulator, and the bugs that it found and missed |
| | [fixed-cost-of-a-step](measurements/fixed-cost-of-a-step.md) | System calls and processor time of a step with a tiny grid |
| | [fault-check](measurements/fault-check.md) | The independent check of the promises |
| | [contract-check](measurements/contract-check.md) | The independent check of the restart contract |
| | [second-contract-check](measurements/second-contract-check.md) | A second such check, of `SIGTERM`, second starts, the mark and common directories |
| | [third-contract-check](measurements/third-contract-check.md) | A third, of `--replication auto`, fencing, file locks, resumes, drains and failure domains |
| | [fourth-check](measurements/fourth-check.md) | A fourth, of deferred copies, moves, the checks of tiled arrays, and the start and end of a job |
| | [third-independent-check](bugs/third-independent-check.md) | A third one, which includes moves, replays, OpenMP, tiled arrays and commit checkpoints |
| | [resume-check](bugs/resume-check.md) | An independent check of stops, resumes and rollbacks |
| | [test-changes](test-changes/README.md) | The review of fault tests that were changed |
| | [bugs](bugs/README.md) | The bugs that were fixed, tried and left |
| | [check-time](measurements/check-time.md) | Keeping `.ci/run` short |
| | [build-and-ci](decisions/build-and-ci.md) | Libraries that are compiled once, precompiled headers, and one queue of tests |
| | [packaging](decisions/packaging.md) | A tarball for clusters with old systems and without root |
| | [outside-review](measurements/outside-review.md) | Fuzzing, and a review of system calls, defaults and structure |
| Measurement | [flood-kernel](decisions/flood-kernel.md) | The flood kernel and its solver |
| | [ambiguous-input](decisions/ambiguous-input.md) | Refusing rasters, snapshots, closed connections and stores that have two meanings |
| | [raster-input](decisions/raster-input.md) | Units, directions and axes of real rasters |
| | [processor-time](measurements/processor-time.md) | Row strips on fast links: profile, rooflines and the missed targets |
| | [restart-contract-cost](measurements/restart-contract-cost.md) | What the restart contract and the earlier fixes cost |
| | [features-cost](measurements/features-cost.md) | What threads, tiled arrays, process snapshots and automatic replication cost other jobs |
| | [heuristics](measurements/heuristics.md) | What each heuristic gains alone, and the two that were removed |
| | [step-time](measurements/step-time.md) | Where a step's time goes, and the missed targets |
| | [site-conventions](decisions/site-conventions.md) | OpenMP, Slurm, a start without a launcher, OpenSSL and missing barriers |
| | [baselines](measurements/baselines.md) | The message-passing baselines |
| | [staged-scheme](measurements/staged-scheme.md) | A benchmark in the structure of production solvers |
| | [breadth](measurements/breadth.md) | Workloads beyond the flood solver |
| | [real-machines](measurements/real-machines.md) | Replay, tiled arrays, a rack, a drain and a power loss on real machines |
| | [where-time-goes](measurements/where-time-goes.md) | Where the time of the full-size job goes on real machines |
| | [global-lock](measurements/global-lock.md) | The same for a global lock, columns, snapshots and a lost machine, against 98936ca6 |
| | [three-versions](measurements/three-versions.md) | The flood benchmark of three commits on one machine, beside `halo` |
| | [failures-at-full-size](measurements/failures-at-full-size.md) | Large reads, repartitions and reductions through a lost machine at 48 GB, and two jobs on 500 machines |
| | [last-history-check](measurements/last-history-check.md) | Recorded histories under faults, drains and resumes, checked against the promises |
| | [final-figures](measurements/final-figures.md) | The runs behind the manual's figures, and one lock on 1,000 nodes |
| | [thousand-machines](measurements/thousand-machines.md) | Weak scaling and two faults on 1,000 machines |
| | [earlier-performance](measurements/earlier-performance.md) | The flood benchmark with diffs and shadows, its targets and misses |
| | [earlier-benchmarks](measurements/earlier-benchmarks.md) | Latencies, other workloads, locks and memory growth |
| | [earlier-scaling](measurements/earlier-scaling.md) | Steps and recovery on up to 1,000 machines, and traffic on 10,000 simulated ones |
