# The heap's overflow area kept its first size after a resume with more workers

Finding: `heap_after_resume_with_more_workers`, by the tester of the leads (a model).

- **Symptom.** `OUT_OF_MEMORY` after 3 MB, where a job that had started with as many workers could allocate 9 MB.
- **Cause.** Regions cannot grow, and the area was one region.
- **Fix.** It is a series of regions, like the arenas. Older snapshots have only the first, whose layout is unchanged.
- **Cost.** One allocation cannot span two of these regions.
- **Test.** The finding's script.
