# Freeing and mapping many regions

**Problem.** A loop of map, write, barrier, free and barrier grew every process, and mapping 10,240 regions
took 14.6 s on 4 local nodes.

| Per cycle, 64 KiB regions, cycles 500 to 2,000 | Before | After |
|---|---|---|
| Worker: kernel page tables | 12.0 kB | 0 |
| Worker: block states | 3.6 kB | 0 |
| Node: kernel page tables | 4.0 kB | 0 |

Addresses are not reused, and a region starts on a 2 MiB boundary, so each one needs a page-table page in
every mapping that touches it. Punching a hole frees the pages but not that table. Mapping the range again
does. Neighbouring regions share pages of the block tables, so the freed range extends over all adjacent
freed addresses.

Rejected without building it: reusing addresses. It would bound everything at once, but a late diff or a
stale pointer could then reach another region.

A name index and a running total of pages replaced two scans of the region table per request: 14.6 s became
0.7 s (one run each, on a busy machine).

Wrong guess: a remaining 350 bytes per cycle in the node looked like a leak. They are the entries of the
bounded table of hot spots, which exists only with `--report`.
