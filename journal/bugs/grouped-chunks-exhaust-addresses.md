# Grouped chunks exhausted a worker's library addresses

Finding: `grouped_chunks_exhaust_addresses`. Found by the tester of [the fix for sparse accesses](sparse-heap-exhausts-mappings.md), a model.

- **Symptom.** Three ranks wrote the same pages, one in each 256 MiB of 975 GiB. A mapping failed with `ENOMEM` and ended the job, which had
  finished before that fix.
- **Cause.** The node's file interleaves three areas, and each area mapped its own groups, which span all three. A worker then needed 10 bytes of
  addresses for each shared byte, and `kLibraryMappingRange` has 8 TiB.
- **Fix.** The areas share one `ChunkedMapping`, whose chunks are adjacent in the file.
- **Test.** The finding.
