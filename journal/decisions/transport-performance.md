# Transport: latency, rate and memory

`transport_bench` on loopback, on a 32-core EPYC virtual machine with a load average of 10 to 20.
Variants ran alternately; ranges cover three or four runs unless stated.

## Control latency

A hop is `epoll_wait`, `recv`, the handler and `sendmsg`. Asio's speculative `recv` comes after the
reply has left. A posted flush would cost another `epoll_wait`, so the transport flushes when its
own handlers return, and offers `flush_messages()` to other callers.

| Round trip of 100 bytes, median | Plain socket | Transport |
|---|---|---|
| Blocking | 90 to 95 µs | 85 to 100 µs |
| Spinning | 16 to 17 µs; 10.5 µs in two of seven runs | 17 to 20 µs |
| Blocking, both ends on one core (one run) | 18.1 µs | 22.4 µs |

The last row is the processor cost: about 2 µs per hop. The 10.5 µs runs are unexplained.

While bulk traffic saturates a `tbf` link with a 50 ms queue, the median control round trip is
2.2 ms with BBR and 4.2 ms with CUBIC at 1 Gbit/s, and 11 ms and 21 to 26 ms at 80 Mbit/s.
`TCP_NOTSENT_LOWAT` is 256 KiB; no other value was measured.

## Bulk rate and page faults

Steps of 256 MiB in messages of 20 to 260 KB, which the receiver keeps until the step ends. Each
message is read straight into its own `malloc` allocation. `M_MMAP_THRESHOLD` and `M_TRIM_THRESHOLD`
are high in all rows. The peak includes the sender's 256 MiB.

| Variant | MB/s | Page faults per step | Peak MiB |
|---|---|---|---|
| Plain socket, one stream | 1,650 to 1,810 | | |
| One stream | 1,760 to 2,100 | 4,924 | 516 |
| One stream, `M_TOP_PAD` 64 MiB | 2,070 to 2,570 | 5 | 516 |
| The same with 20 KB messages (one run) | 1,740 | 1 | 518 |
| Two streams, `M_TOP_PAD` 64 MiB (five runs) | 3,930 to 5,520 | 560 to 1,850 | 555 to 588 |
| Two streams, one arena (two runs) | 3,720 to 3,760 | 2 | 516 |

The two thresholds do not suffice: glibc unmaps a thread arena's empty 64 MiB heaps whatever the trim
threshold, unless `M_TOP_PAD` is as large. Unmapping also blocked the freeing thread for over 20 ms.
With the padding no buffer pool is needed. Each bulk thread's arena grows to its own largest share of
a step, which cost 15 to 28% more receive memory; `M_ARENA_MAX` 1 removes that, at 4 to 13% of the
rate here and with a lock that all threads share.

## Checksums

Debian's static xxHash has no run-time dispatch, so its header is compiled twice. On 140 KB in cache,
SSE2 hashes 19 to 26 GB/s and AVX2 42 to 43 GB/s.
