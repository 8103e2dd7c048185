# Machines that pause, return or start late

## Problem

A node that was stopped for 0.5 s of every second never reached the failure timeout, and held the job
at 42% of its speed for as long as it paused. Busy cores, uneven work and a pause of the host that
runs all nodes must not move anything, and a move must not cost a copy.

## Detecting pauses

| Option | Outcome |
|---|---|
| Lateness at barriers | Not built: it cannot tell a pause from uneven work |
| Gaps in heartbeats, seen by neighbours | Not built: a starved node and a slow link look the same |
| Gaps in the event loop's ticks, less its CPU and run-queue time | Not built: the loop also blocks in `fork`, on mutexes and on page faults |
| A thread that only sleeps, less its run-queue time from `schedstat` | Chosen |

The thread first woke every 40 ms, which raised an idle node's wake-ups from 115 to 138 per second. It
now wakes every 100 ms, and every 20 ms for 10 s after it has seen a pause.

A node then asks 8 evenly spaced members how long they paused in the same window. Ring neighbours
would need no new connections, but they often share the node's host. The longest pause is left out of
the total, so one long pause and two short ones are no pattern.

The thresholds are reasoned, not tuned. 8% leaves a margin below the target of 90% of the speed.
Without a spare the break-even depends on the ranks per node and on free cores, which the planner
does not know; 20% is that of 4 ranks per node without a free core.

## Leaving

An ordinary eviction would have needed no new code, but leaves shards with one copy until the copying
ends. Instead one epoch copies to the placement without the node, which stays in-sync, and its
successor drops the node. This also works with one replica. Any other change cancels the withdrawal,
and three more pauses are needed to repeat it. The copy runs at the pausing node's pace.

## Returning

The node must run for three times the longest spacing of its pauses, at least 5 s, with at most 4% of
that time paused. The first version added this to the ordinary back-off, which any long pause restarts,
so the node stayed out of a job that was down to one machine. The simulation found it. Probation now
replaces the back-off, and is skipped when the node adds a copy.

The back-off of 1 s per eviction, doubled each time, used not to decay, so after nine evictions in a
long job a healthy node stayed out for 256 s. Each minute as a member now cancels one eviction.

A job waited for the whole start timeout if a listed spare was absent. It now starts 2 s after the
last arrival if only spares are missing.

## Measurements

Steps per second of `tidemark-bench --size 16MiB --work-factor 4` on 3 nodes and a spare. Node 1 is
stopped for 0.5 s of every second from 4 s to 20 s. The machine was busy (load average about 60), so
the three jobs of each run ran side by side on the same 16 cores.

| Job | 0-4 s | 4-8 s | 8-20 s | 20-32 s |
|---|---|---|---|---|
| No pauses | 110, 96, 93 | 129, 114, 122 | 118, 107, 111 | 108, 105, 97 |
| Pauses, without withdrawal | 111, 94, 91 | 49, 46, 49 | 48, 45, 47 | 103, 105, 94 |
| Pauses, with withdrawal | 110, 96, 92 | 48, 44, 46 | 117, 107, 113 | 104, 105, 96 |

The move delayed one step by 0.1 s. The node rejoined 4.5 s after its pauses ended.

Single runs at a load average of about 115, each ending with the checksum of the serial program:

| Case | Result |
|---|---|
| Node 0 stopped for 0.15 s of every 0.3 s, no spare | Withdrew after 2.6 s, and took its ranks back |
| Node 0 stopped for 1.5 s of every 1.8 s, one replica | Withdrew after 5.2 s |
| All nodes stopped together ten times, then one node for 1.5 s | No new epoch |
| A node stopped for 7 s | Evicted, and rejoined 1.4 s after it resumed |
| A node killed, and an absent spare started later | The job started after 2.1 s; the spare joined in 0.3 s |

In repeats of the last two cases with 8 workers, the survivors ran 2, 3 and 3 ranks, and all four nodes
ran 2 again after the join.

`bench/run_failures.py --groups return,uneven`, three runs on 14 cores of a busy machine:

| Case | Result |
|---|---|
| One of 4 nodes is paused, evicted and wakes | 99, 105 and 111% of the earlier steps per second, with its rank back |
| One of 4 nodes is killed, and an absent spare is started | 103, 106 and 117%, with a rank on the added node |
| One rank has 100 times the work of the others for 30 s, beside a spare | No new epoch |

Values above 100% reflect the machine's changing load. Four ranks had enough cores on three nodes too, so
the placement is the evidence here, and the speed shows only that nothing lasting is lost.

## Not covered

A machine that is slow without pausing, such as one with a throttled CPU, keeps its ranks. A
hypervisor's pauses were not tested on real machines.
