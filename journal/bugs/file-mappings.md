# A restored mapping of a file was anonymous memory

**Findings.** `read_only_shared_file_mapping` and `madv_dontneed_on_file_mapping`, by the tester of contracts, a model.

**Symptom.** After a restart, a read-only `MAP_SHARED` mapping never showed later writes to its file, and `MADV_DONTNEED` turned a
mapped input into zeros. The sums were wrong, and the status was 0.

**Cause.** The image restores every mapping as private anonymous memory.

**Fix.** A checkpoint lists the mappings of data files, with their locations and the pages that the program has changed. The
restore maps each file again and copies those pages into it. If the file has no path, is on the failed host, or was replaced
under a private mapping, a memory file with the image's contents stands in for it. A replaced file under a shared mapping
loses the rank, and a shared mapping of an unlinked file that the program can write prevents checkpoints.

**Cost.** A checkpoint reads `/proc/self/pagemap` once more for these mappings. Libraries and locale data remain copies.

**Tests.** The findings' scripts, and `ARestoredMappingBelongsToItsFile`.
