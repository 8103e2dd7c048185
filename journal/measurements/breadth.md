# Measuring beyond the flood solver

## Problem

The flood solver has one access pattern. Optimizing needs other patterns, the cost of single
operations, and a network with a known round trip. `bench/README.md` describes the tools. Except in
the last section, figures are from a busy machine (load 80 to 700 on 32 cores), before any optimization for these
workloads. Bytes and message counts do not depend on the load; times are good to a factor of about two.

## Design

- Each workload is written once, against a three-operation interface with three implementations: the C
  API, the C++ API, and threads. The threads give the expected checksum and the compute time, so no
  workload needs its own serial version. C and C++ differed by less than the spread between runs.
- The breadth roofline uses the bytes that a workload changes, not the bytes that Tidemark sends. The
  latter would have hidden the largest gap: `sparse` sends 250 times its payload.
- The round trip comes from a C++ ping-pong. On loopback it is 15 to 19 us.
- The hot page's first read after a barrier takes 40 ns with 2 and with 256 writers, because the page
  arrives with the barrier. That cost is in the step time and the message counts, so both are reported.

## A 1 ms round trip without netem

A relay between TUN devices needs no package, and one process serves all nodes. `wirefilter` was not
tried. A fixed delay of 470 us each way gave 1.07 to 1.23 ms, because wake-ups add 130 to 290 us. The
runner therefore measures that excess first and subtracts it: 0.93 to 1.12 ms. Ratios use the ping-pong
that precedes each run. One stream carries 750 to 1,000 MB/s through the relay.

## Is `gigabit` fair to the baselines?

One run had shown a 220 ms `partner` step. The guess was a retransmission timeout after a drop in the
10 ms `tbf` queue. `partner`, 4 nodes, 32 MiB, 500 steps, three runs each:

| Congestion control | Queue | Mean step, ms | Slowest step, ms | Drops at the senders | Timeouts |
|---|---|---|---|---|---|
| BBR (this host's default) | 10 ms | 41.4 to 41.6 | 93 to 123 | 56 to 182 | 0 |
| BBR | 32 MB | 41.6 to 42.1 | 106 to 144 | 0 | 0 |
| CUBIC | 10 ms | 37.7 to 38.1 | 47 to 52 | 0 | 0 |
| CUBIC | 32 MB | 37.9 to 38.4 | 49 to 75 | 0 | 0 |

The queue did drop packets, but no timeout occurred and the 220 ms step did not recur. The outliers
follow BBR, not the queue; its 200 ms phase that probes the minimum round trip is the likely cause.
With 8 workers on 4 nodes, Tidemark's step was the same under all four (35 to 43 ms). The setting now
uses CUBIC, which is Debian's default, and the 32 MB queue.

## First results

8 nodes on loopback. Traffic is per step on the busiest node.

| Workload | Step / roofline, 2 MiB | 256 MiB | Payload, 256 MiB | Sent | Fetches |
|---|---|---|---|---|---|
| `stencil` | 18 to 26 | 11 | 4.2 MB | 3.6 MB | 2 |
| `transpose` | 28 to 33 | 11 | 31 MB | 51 MB | 70 |
| `table` | 26 to 30 | 1.6 to 2.8 | 1 kB | 77 kB | 14 |
| `records` | 68 | 62 | 26 kB | 620 kB | 31 |
| `sparse` | 335 to 428 | 740 to 2,150 | 197 kB | 49 MB | 2,090 |

Start-up took about 0.1 s. The first touch of 256 MiB, saved, took 0.45 to 0.8 s against 0.17 s on threads.

| Gap | Evidence | Cause |
|---|---|---|
| Small changes cost whole pages | `sparse`; `columns` sends 15 MB of coherence traffic per node and step at 128 MiB | Pushes and grants carry page images, also to workers that only write those pages |
| A critical section depends on the strip | 2.4, 2.6, 5.0 and 21 round trips of 1 ms beside 0, 1, 16 and 128 MiB | Diffs under 4 KiB were applied on the event loop (97% of the samples), although one can cover 64 pages |
| `columns` has a cliff | At 512 MiB: two revalidations and 3,000 fetches per step; at 128 MiB none and 7 | The notice log overflows at each step's first release |
| Random first reads | The first step of `table` took 22 to 66 s | One fetch per page |
| A hot page's home | 25, 90 and 333 messages per step at 4, 16 and 64 nodes; the median node sends 14 | One update per node, and two replies per writer |
| Many locks | 0.14 to 3.8 fetches per operation from 2 to 16 nodes | Probably that a fault fetches every invalid page that was used in its block |

Memory grew by at most 3.7% in all four patterns (one run, 4 nodes). With ever-new lock IDs, a first
sample after 200 operations showed 47%: that is the bounded table of idle tokens filling up.

## Later results, on a lightly loaded machine

[earlier-benchmarks.md](earlier-benchmarks.md) has the tables. The ping-pong on loopback took 55 to 111 us,
against 15 to 19 us on the busy machine, probably because idle cores wake slowly. That raises the
roofline, so ratios are not comparable with those above; traffic is.

| Gap | Before | Now |
|---|---|---|
| A hot page's busiest node, messages per step at 4, 16 and 64 nodes | 25, 90, 333 | 11, 16, 16 |
| The slowest warm-up step of `table`, 256 MiB | 22 to 66 s | 1.5 s |
| A critical section beside 128 MiB, round trips of 1 ms | 21 | 3.6 |
| A node's memory growth with ever-new lock IDs, 10,000 to 1,000,000 operations | At most 3.7% | 17% (one run) |
| `sparse`, 256 MiB, sent per step | 49 MB | 49 MB |
| `records`, 256 MiB, sent per step | 620 kB | 3,020 kB; see [page-pushes](../decisions/page-pushes.md) for the cause and the fix of both |

The `fault` case of `tidemark-latency` had stopped measuring remote faults: it reported 0.04 round
trips, because its random order triggers the read-ahead of a whole extent. An ascending order with
irregular gaps gave 241 fetches for 300 samples on 4 nodes. The other pages were still homed on the
reader's node, because a rank attracts at most twice an equal share of all pages. With the peer
writing only an equal share of the region, the reader's `remote_fetch_count` equals the sample count
(20, 300 and 1,000 samples; 2, 4 and 8 nodes).
