# A higher address was taken for a newer region

Findings: `reused_address_revives_freed_position` and `position_in_reused_gap_fails_resume`, by the tester of the core, and
`free_misses_successor_at_lower_address`, by their fixer. Both are models. All three are regressions of 17708e1e, which reuses addresses.

## Symptoms

Each job had used more than 256 GiB of addresses.

- After a resume with another worker count, a position that was freed and mapped again had its old steps. The sum was too small, with status 0.
- A resume with more workers crashed, because the position's new region lay in a gap below the first.
- Inside a split barrier, `tdm_free_region` missed the successor of the region that this barrier freed. The name then mapped old contents, with status 0.

## Cause

Code relied on ascending addresses to tell which of two regions is newer.

## Fix

No code derives an age from an address.

| Code | Its order now |
|---|---|
| `map_position_series` | `Region::creation_number`, which the metadata shard assigns and snapshots store |
| `Worker::free_region` | The region that the worker has last mapped under the name |
| `PositionTracker::remove_positions`, for error messages | The position that the worker has last mapped |

A manifest omits a number that equals the region's index. So the snapshots of all releases, which did not reuse addresses, keep their order.
A snapshot that a development build between 17708e1e and this fix wrote after a reuse opens too, but its order is still that of the addresses.

The review found no such assumption in the split barrier's tracker, the heap and its overflow area, tilings and their redistribution, the export of
process images, or `tidemark export`. They use names, or addresses only as keys. The selection of model regions for first moves and for stencil prediction
follows the addresses, which affects only speed.

## Rejected

- Freeing the whole series: stored snapshots may already have a leftover region.
- Placing each region of a series above the others: it can fail while lower addresses are free.
- The creation number in `free_region`: after a resume of processes, a successor can get the number of a region that the snapshot's barrier has freed.

## Cost

`Region`, the home map and the reply to a mapping have one more integer, and the manifest an optional field.

## Tests

The three scripts, `PositionTracker.RefusalAfterRemovalNamesNewestPosition`, `SnapshotStorage.RegionsKeepTheirCreationNumbers` and
`Fixture.HeaderOfVersionOneIsRead`.
