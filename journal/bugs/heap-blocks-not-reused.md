# Blocks that other ranks had freed were not reused until the arena was full

Finding: `heap_blocks_freed_by_other_ranks_in_large_arena`, by the tester of the paging (a model).

- **Symptom.** A job with 6 MiB allocated in arenas of 1 GiB outgrew a memory limit of 128 MiB.
- **Cause.** A rank scanned for such blocks only when no free block fitted, and the unwritten rest of its arena always did.
- **Fix.** It also scans whenever its allocated size has doubled since the last scan, from 4 MiB on.
- **Cost.** One pass over the block headers per doubling, and the internal locks of that scan. Neither was measured.
- **Test.** The finding's script.
