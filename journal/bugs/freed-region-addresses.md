# Freed regions never return their addresses

Findings: `freed_regions_exhaust_addresses`, which stays open. Found by the developers, models, who had documented it as a limit.

## Symptom

A program that maps and frees temporary regions gets `TDM_ERROR_OUT_OF_MEMORY` after 1 TiB in all, with no region in use.

## Cause

`RegionDirectory::create_region` always places a region at `HomeMap::get_end_block()`, which only grows.

## Attempts

None was built. From reading, the protocol depends on unique addresses in three ways:

- The end block is the version of the table of regions in every `Envelope`. A region in a freed range would not change it.
- A late diff for a freed region is harmless only because no later region has its blocks.
- A request to free a region, also one that a recovery repeats, names it by its first block.

A fix needs a separate version, and a generation in diffs and in those requests. A mistake there would corrupt memory silently,
whereas the present limit is a clear error.

## Test

The script, in the state `open`.
