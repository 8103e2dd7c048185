# Sparse accesses exhausted a process's mappings

Finding: `sparse_heap_exhausts_mappings`. Found by the tester of the core, a model.

- **Symptom.** A worker that wrote one page in each 64 MiB of 1,000 GiB ended the job after 12,000 pages.
- **Cause.** Each `ChunkedMapping` kept one kernel mapping for each accessed chunk.
- **Fix.** After 256 chunks of a file, one mapping covers 64 chunks, so a terabyte takes at most 512.
- **Cost.** More address space. A process with a finite `ulimit -v` therefore keeps up to 8,192 single chunks.
- **Tests.** `ChunkedMapping.GroupedChunksKeepTheirFileOffsets`, and the finding, which is `slow` because it requires the default limit.

At first such a process formed no groups at all. The auditor of the known issues, a model, showed that with `finite_address_limit_exhausts_mappings`.
`ChunkedMapping.ChunksShareMappingsUnderFiniteAddressLimit` counts those mappings in CI.
