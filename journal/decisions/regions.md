# Freeing and mapping many regions

**Problem.** A loop of map, write, barrier, free and barrier grew every process, and mapping 10,240 regions
took 14.6 s on 4 local nodes.

| Per cycle, 64 KiB regions, cycles 500 to 2,000 | Before | After |
|---|---|---|
| Worker: kernel page tables | 12.0 kB | 0 |
| Worker: block states | 3.6 kB | 0 |
| Node: kernel page tables | 4.0 kB | 0 |

Addresses are not reused at once, and a region starts on a 2 MiB boundary, so each one needs a page-table page in
every mapping that touches it. Punching a hole frees the pages but not that table. Mapping the range again
does. Neighbouring regions share pages of the block tables, so the freed range extends over all adjacent
freed addresses.

Rejected at the time: reusing addresses. It would bound everything at once, but a late diff or a
stale pointer could then reach another region.

A name index and a running total of pages replaced two scans of the region table per request: 14.6 s became
0.7 s (one run each, on a busy machine).

Wrong guess: a remaining 350 bytes per cycle in the node looked like a leak. They are the entries of the
bounded table of hot spots, which exists only with `--report`.

## Reusing addresses

**Problem.** A job could map only 1 TiB in all. A generation in every diff would enlarge all messages and tables. Instead, a freed range is
*retired*, and a later barrier *reclaims* it in the pass that also frees regions and moves homes. What could still name the range ends before that:

| Holder | Why it has ended |
|---|---|
| Workers' views, and requests to free | Each rank has arrived at a later barrier. A recovery repeats only the last barrier's frees |
| Diffs in outboxes and logs | All replicas of the homes have applied them, and skip them by their interval |
| Writes to combined pages, which the writers keep for one more barrier | Every shard logs that it has applied them, as a new home does |
| Late pages, and copies for joining replicas | Every node frees the range again at the release, after all logs are replicated |
| A survey of first touches with a freed region that nobody accessed | The root ends it. Without that, `freed_region_survey_moves_successor` reads zeros |
| Replays | The input log has the removal of each page, and the contents of its successor |
| A resume | It retires the ranges that the snapshot's barrier has freed |

The metadata shard reclaims before the release, so the root also avoids the ranges that are retired in its node's own map.
The version of the table of regions is now a counter. A recovery adopts the new map before it frees pages, because the gap around a freed region may have a new one.

Addresses thus no longer tell the age of a region. At first [three places still assumed that](../bugs/reused-address-orders-regions.md).

Barriers reclaim only once the regions have reached 256 GiB. Smaller jobs thus pay for no further pass, and a stale pointer still faults in them.
