# Recorded histories after the last fixes to the core

The tester, a model, had written none of the code. It ran a2ac1bc9 on one machine, starting from earlier testers' loads and checkers. The later commits change the tracer of subprocesses, local outputs and the launcher's handling of a stop.

| Load | Jobs | Fault events | Checked |
|---|---|---|---|
| Emulated hosts with latency | 117 | 989 | 112 complete records: 685,000 byte checks, 148,000 commit checks, 28,800 output lines |
| `tests/recorded_workload` | 17 | 120 | 984,000 events |
| A self-checking program, in 40 jobs with large reductions and in 7 with one contended lock | 53 | 501 | The values read, and each output line once |

**It found no lost data and no wrong answer.** The checker of the first row reported 16 of 16 corruptions of a record.

Five jobs failed. Two showed that [the launcher resumed a stopped job](../bugs/stopped-job-falls-back.md), one deadlocked through a setting of the load, and two exceeded a memory limit of 480 MiB after a crash, with a message.

- **Aimed faults:** 118 host crashes in the first step after a resume with split barriers, 117 node kills amid large reductions, six jobs with successive double crashes, and ten with two nodes per host.
- **Promises checked:** B1 to B5, P1 to P5, I1 to I4, F4, F8, R1, R4 to R6, R15, A2, A3, A5 to A10, A12, A13, H1, H3, K1, S1, S8, J1, J2, O3, O15 and DR1. For P5 it checked only that a rank that is cut off gets no reply.
- **Not checked:** scale, speed, memory bounds, security, failure domains, Slurm, NFS, disk faults, node-local snapshots, the bindings, wrappers, subprocesses, the installation and the flood application.
- **A lead, from reading:** a node that has just joined lacks the marks of discarded reductions, so as the barriers' root it might decide differently from its predecessor.
