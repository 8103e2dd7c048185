# Page tables took a node over its memory limit

Findings: `sparse_pages_exceed_memory_limit_by_page_tables`, and `sparse_extents_exceed_small_memory_limit`, which stays open.
Found by the tester of paging, a model.

## Symptom

With 7,000 pages that lie 2 MiB apart and a limit of 128 MiB, a node used 218 MiB, without a message.

## Cause

Each accessed extent costs a page table in every mapping of it. Nothing counted or freed those.

## Fix

A worker counts the extents that it has accessed, and maps its alias and the node's areas again when their tables could
exceed 1/32 of its share, or 6 MiB. The node does the same when its own exceed 1/64 of the limit. Tables beyond 1/32 of the limit
count like private memory: they displace clean pages, and an excess is reported. The script's largest node uses 113 MiB.

## Cost

A job that exceeds these bounds takes a minor page fault for each page that it accesses again. That doubled the processor time of the workers of
column strips at 48 GB, which therefore [keep their tables](../decisions/dense-blocks.md#page-tables) while the pool has room.

## Not fixed

The table of the program's view and the block states, 8 KiB per extent. Mapping the view again would drop its guards and traps,
and block states outlive their pages. Ending the job instead needs those bytes in the forecasts of `doctor`. Neither was tried.

Measured again with the limit of 80 MiB: the larger node has 55 MiB of anonymous memory, 33 of page tables and 20 of memory files. The 7,000 extents account for 27 MiB in each of the first two.
Freeing only one of the two would leave 81 MiB, so a fix needs both. `PageProtection::free_blocks` and `PageTable::clear_blocks` do that for a freed region. An eviction could call them only for an
extent to which none of the nine owners of a `BlockState` still refers, and none of them can tell that today.

## Test

Both scripts.
