# Many reductions at one barrier

A barrier with 1,024 sums took 7 ms on an idle machine, against 0.1 ms with one. `perf` put about 25% of all
samples into the nodes' `malloc` and `free`, more into tree traversal, and 15% into the workers' signal masking.
Partial results were a map of maps, which the commit, the log entry, both replicas and the barrier tree each
copy or decode.

`features reduction 1024 40` from `bindings/benchmark` on 2 nodes, in 8 alternating pairs at a load of 75 to 135
on 32 cores:

| Representation | Median, ms | Range, ms |
|---|---|---|
| A map of maps | 11.5 | 8.7 to 16.2 |
| **A sorted vector, with a sorted vector of digits per sum** | 7.4 | 6.5 to 8.5 |

One vector for the digits of all sums would save the remaining allocation, but was not built: an insertion would
move up to 1 MB. The signal masking remains, because a signal handler may fault while the worker's mutex is held.

## A restart after finalizing

The final barrier replaced the results of the barrier before it. A rank that restarted there repeated
its output with a sum of 0, and the job exited with 0. A region freed by the final barrier came back
zero-filled in the same way. No position in shared memory can tell a program that it has finalized.

Not restarting a finalized rank would lose the output that it writes after finalizing. Keeping the
earlier results through a final barrier without contributions would fail for programs that reduce at
both. Nodes therefore keep the results of the last two barriers, which recovery can already compute from
the ranks' records, and a finalized rank resumes with the earlier ones. The final barrier frees nothing.

## The floating-point environment

Minima and maxima were compared in the program's modes, and Highway's variable shifts on SSE4 convert
floats, which trapped with 32-bit words. Replacing these two operations would leave others, such as the
load factor of a hash table, so every API call and the whole delta codec select the default environment.
In three alternating pairs of `codec_bench` (AVX2, `flood_60_step_15`, `fastest`, in cache) on a busy
machine, encoding ran at 4.7, 5.0 and 5.2 GB/s against 4.7, 5.2 and 4.6 before, and applying at 6.9, 6.9
and 7.4 against 7.1, 8.9 and 7.1.
