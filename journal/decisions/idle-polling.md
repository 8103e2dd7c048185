# Polling on idle cores

## Problem

On 64 virtual machines a step of a 64 MB grid took 80 to 92 ms, with 3 ms of computation. Half of the machines reached the barrier after 28 ms, and the last after 88.
The last ones had 20 to 50% steal time although they were mostly idle. A halted virtual core must be scheduled by its host again, at each hop of a message and at each
hand-over between a worker and its node. [The tables](../measurements/where-time-goes.md) have the rest.

## What was tried

Alternating runs on one group of machines per row, with equal checksums. The figures are median steps in ms.

| Option | Job | Without | With |
|---|---|---|---|
| TCP Reno instead of BBR, whose pacing was the first guess | 64 machines, 48 GB | 188, 168 | 193, 170 |
| | 64 machines, 64 MB | 92 | 80 |
| A `SCHED_IDLE` loop on every core, as separate processes | 32 machines on busy hosts, 32 MB | 140, 125, 90 | 92, 55, 64 |
| | The same machines, 24 GB | 227 | 145 |
| Such threads in every node | 64 machines on quieter hosts, 48 GB | 129 | 126 |
| | 500 machines of one core, 2 GB | 236 | 208, 216 |

With the rule below, 64 machines on quiet hosts ran 150 steps of 48 GB in 31.1, 27.6 and 28.6 s. `never` took 32.3, 27.4 and 28.3 s, and `always` 30.8, 28.8 and 29.8 s.
So the rule costs nothing there. **Its gain on busy hosts was not measured,** only that of unconditional polling.

- On busy hosts, the worst steal time fell from 52 to 14%.
- On the quieter hosts the whole job was no faster, 32.4 against 31.2 s: the median machine computed for 52 instead of 43 ms. Polling cores probably share physical cores with computing ones.
- **On machines of one core it did harm.** One machine's steal time rose from 1 to 18%, and it withdrew for repeated pauses, in both runs with polling. The first of them took 73 s instead of 45.
  The host probably throttles a machine that exceeds its quota.

## Decision

A node polls only while its own steal time exceeds 10%, because the gain comes from the few slowest machines and the cost from all. Bare metal therefore never polls.
A result holds for 30 s, since polling removes what it measures. The node must have two or more cores to itself, and a worker for each.

Polling in the waiting worker, as MPI does, was not built. Its core would look busy to the scheduler, so the node's thread could queue behind a computing worker.

The threshold was chosen from the tables above, and is not tuned.
