# The simulator's store of checkpoints

Parts that are sent again for a missing chunk changed the simulated histories, and seed 349 of `--replay` then replayed a corrupt checkpoint.
The defect was in `MemoryReplayHost`. A commit checkpoint had first traveled without a base, and only its second part had arrived. The next epoch sent it
with a base, beginning after the shared prefix. The model took that prefix from the base only while its buffer was shorter, so it kept zeros.

`CheckpointStore` replaces its file by that of the base at the first such part (`Files::share_file`). The model now does the same. No seed, limit or
assertion has changed.

A model that did not write the change has compared it with `CheckpointStore`, and accepts it.
