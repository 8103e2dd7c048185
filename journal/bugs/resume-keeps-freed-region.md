# A resumed process keeps a region that the snapshot's barrier has freed

Finding: `resume_misses_freed_region`, by the tester of recorded histories (a model).

- **Symptom.** A program with one temporary region per step summed 20135 instead of 20100 after a resume, with status 0.
- **Cause.** An image precedes its rank's departure from the barrier. The resumed job restored that barrier's reductions, but not its freed
  regions, so the process kept them. It also rebuilt the end of the address space from the live regions, and so reused their addresses.
- **Fix.** The manifest has the optional keys `freed_regions` and `end_block`, which `Snapshots` restores.
- **Cost.** A resume no longer returns the addresses above the last live region, so the limit of 1 TiB covers a job and all its resumes.
- **Tests.** The finding, and `SnapshotStorage.FreedRegionsMustBeFreeBlocksBelowTheEndBlock`.
