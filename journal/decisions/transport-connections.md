# Transport: connections, resets and stalls

Figures come from `transport_bench` on a busy 32-core EPYC virtual machine, one run each unless a
range is given. Shaped runs use a veth pair between two network namespaces, with `tbf` on the
sending side. The kernel had no `netem`, so no run adds delay or random loss.

## Layout

The control lane is one connection per peer, used in both directions on the main thread, so a reply
carries the acknowledgement of its request. Bulk streams are one-way: their acknowledgements never
queue behind data, and they have no simultaneous connects. All handshakes run on the main thread.

Datagrams are control messages that the sender may drop. Control sequence numbers may have gaps,
which makes that free. Unnumbered datagrams were rejected on paper: they would be lost with the
losing connection of a simultaneous connect, and a link with only heartbeats would never notice that
its connection is silent.

These measurements precede [encryption](encryption.md), which adds a round trip to each handshake.

## Resuming after a reset

The first version sent every unacknowledged bulk message again. It was correct, but a reset also
destroys the acknowledgements in flight, so the same messages were sent over and over.

| 30 MB through a proxy that fails each connection within 1 MB | Resets | Flipped bits |
|---|---|---|
| Resend all that is unacknowledged | 13 to 14 s | 9 to 12 s, over 4,096 connections |
| Resume point in the handshake, queue kept in sequence order | 0.3 s | 0.4 s |

## Healing a partition

TCP's back-off would resume up to one partition length late. Closing a silent connection would harm
a slow link, and `TCP_INFO` misses the case in which only the peer's acknowledgement is stuck. So
after 300 ms of silence a replacement is dialed while the old connection stays in use, and whichever
answers first wins. Unanswered attempts overlap every 250 ms.

With a 3.5 s partition (a wrong ARP entry), the longest gap was 3.55 to 3.57 s on both lanes in two
runs. The timers allow 250 ms more at the worst phase.

With 1,000 nodes on 16 cores, 300 ms of silence is ordinary load, and replacements added to it: 30,400
connections had been opened for 19,600 in use, 14 s after the first step. Jobs of over 32 nodes now wait
four times as long before a replacement or an overlapping handshake: 21,000 for 19,500. The median step
was 2.9 s before and 0.9 s after, but these are single runs under different outside load.

## Saturated links

Senders with two streams each share an 80 Mbit/s link. Ranges cover BBR and CUBIC.

| Senders | Queue | MB/s | Longest stall, first version | Longest stall now |
|---|---|---|---|---|
| 1 | 50 ms | 9.5 to 9.6 | 0.04 s | 0.04 s |
| 32 | 50 ms | 9.5 | 0.8 to 1.0 s | 0.3 to 0.4 s |
| 128 | 50 ms | 7.9 to 8.6 | 2.2 to 3.8 s | 0.7 to 1.2 s (six runs) |
| 32 | 1,000 ms | 9.4 to 9.5 | 0.9 to 1.2 s | 0.9 to 1.4 s |

The wrong guess was that a saturated link gives every flow some progress. With 256 flows TCP starves
some for seconds, and doubling the silence timeout at each replacement made that worse. Three changes
were made and measured together: the timeout stays constant for 16 replacements, their handshakes
count as progress, and a stuck handshake is overlapped after 500 ms instead of 1 s. The limit of 16
keeps a path that passes only small packets detectable, about 5 s later than a full partition.

Known costs: with 128 senders the link delivers 10 to 17% less than with one, at about 1,200
connections in 15 s. A queue of a second or more shows up as stall time, as it does for any probe.

## Bounding connections

A connection needs a slot. Without a free or idle one, dialing waits and accepting answers `busy`;
neither counts as a stall. Closing a connection that is in use was rejected on paper, because peers
would evict each other in a cycle. 1,000 senders to one receiver with the default 768 slots moved
496 MB/s on loopback, with a longest stall of 0.38 s.
