# Overload of a large job

## Problem

512 nodes on four cores queued 612,832 connections and evicted running nodes. 128 nodes on one core show the same: the job formed, but most nodes then dialed the
lowest four. Those have the coordinator and the metadata shard, and only a fair share of the core. A dialer added an attempt every 2 s and abandoned each after 5 s,
so the peer spent its time on handshakes that nobody awaited. Each late answer was also a suspicion, after at most 1 s under any `--failure-timeout`, and each suspicion probes eight more nodes.

## Options

| Option, for jobs of over 32 nodes | Verdict |
|---|---|
| Add no attempt while the peer's kernel has acknowledged a Hello (`SIOCOUTQ`), and wait 20 s or the failure timeout for it | Chosen. A new connection would wait in the same queue. A lost packet still gets a competitor |
| A suspicion timeout of a quarter of the present failure timeout | Wrong. The default is 30 s until all ranks are protected and then 2 s, and the membership model failed a scenario across that change |
| A quarter of the shorter failure timeout | Chosen. It changes nothing without `--failure-timeout` |
| Drop datagrams to unconnected nodes while many handshakes wait | Not built. With many paused nodes, the probes that show a majority would be dropped too |
| Do not replace a silent connection whose bytes are acknowledged | Not built. It misses a stuck acknowledgement; see [transport-connections](transport-connections.md) |

The first guess was the formation's scan for another parent. The failed connections went to four nodes, not to all, so it was not changed.

## Measurements

`tidemark run --nodes N --workers N -- tidemark-bench --plain --size 16MiB --steps 3 --warmup-steps 0`, with 128 nodes per core, for 100 s, on an idle 32-core machine.
The cells have three alternating runs of `52ca9c3c`, and then of `32cd64b0`. The default rows show the first change alone.

| Nodes, failure timeout | Opened connections, thousands | Longest sum of the listen queues | Lines that report an eviction |
|---|---|---|---|
| 256, default | 143, 185, 34; then 22, 29, 19 | 39,973, 36,154, 6,859; then 6,496, 6,609, 5,238 | 15, 10, 0; then 0, 0, 1 |
| 512, default | 215, 402, 77; then 58, 72, 41 | 61,225, 67,674, 20,576; then 16,581, 22,591, 11,624 | 4, 4, 0; then 4, 4, 1 |
| 256, 120 s | 44, 138, 32; then 6, 10, 11 | 11,209, 23,055, 9,284; then 188, 204, 165 | None |
| 512, 120 s | 215, 596, 70; then 11, 21, 22 | 45,725, 67,330, 22,113; then 337, 558, 619 | None |

**No job finished within the 100 s, before or after.** With a long failure timeout the queues are gone; with the default they are only shorter.

## What remains

An idle node of a 48-node job takes 0.48% of a core and wakes 89 times a second: 0.22% in the membership thread, 0.23% in the protocol thread and 0.03% in the pause monitor (one run).
That is 60% of a core for 128 nodes, and it has not been reduced. The default timeout of 2 s does not adapt to a starved host.
