# The fixed cost of a step

`tidemark run --nodes 2 --workers 32 -- tidemark-bench --plain --size 1MiB`, at 83dced74, on 32 cores with a load of about 150. Times would be noise
there, so these are counts and shares of processor time, from one run each. A count is the difference between runs of 500 and 100 steps
under `perf stat`. `strace` does not serve: a traced rank is unprotected, and takes another path.

| Per worker and step, with its node's share | Count | Processor time |
|---|---|---|
| All | 224 system calls, 24 context switches | 1.33 ms |
| `clock_gettime` | 83 | 0.6% |
| `recvfrom`, `recvmsg` | 22, 21 | 5.3% |
| `sendto`, `sendmsg` | 14, 9 | 6.4% |
| `mprotect`, and the faults and signals that follow it | 21, and 11 signals | 7.4% |
| The protocol thread outside the kernel | | 40% |
| The worker outside the kernel | | 25% |

The protocol thread has 55% in all. Its profile is flat: libcrypto has 2.8%, jemalloc 3%, `memmove` 1.8%, and no function of Tidemark more than 1.3%.

## What that rules out

- **Clock readings outside the kernel** would remove 37% of the calls and under 1% of the time. They enter the kernel because the call log overwrites the vDSO's
  entry. The largest identified caller is `measure_time` in `LiveEngine`. Not changed.
- **A shared-memory ring** between worker and node can save at most the 12% of all socket calls, which include those between nodes, and some of the 9% in the rest of the kernel.

The guess that system calls are the fixed cost was therefore wrong. Two thirds of it is in user space.

## What remains (not built)

With 16 workers on a node, its protocol thread works 16 x 0.73 ms per step in this run. A step of 1.5 ms needs a factor of several, which no local change of a flat profile gives.

1. Fewer messages: one log entry for all of a node's commits at a barrier, and one grant for the pages that its workers share. Serialization, allocation and encryption
   are per message, so they shrink together.
2. Then several protocol threads, each with a part of the node's shards. Locks, barriers and recovery span shards, and would stay on one.
