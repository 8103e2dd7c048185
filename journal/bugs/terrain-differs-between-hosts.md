# Ranks of `tidemark-flood` computed on different terrains

Finding: `terrain_differs_between_hosts`. Found by the tester of the operator's tools, a model.

- **Symptom.** With an edited raster on only some hosts' disks, the job ended with status 0 and a map of the mixed terrains.
- **Cause.** Inputs were compared only after a restart or resume, and then only the rank's own cells and rank 0's model.
- **Fix.** At each start in `main`, a rank compares a hash of its model and whole terrain with that of the first rank, under a lock.
  The hash has a region of its own, which is empty after a resume from an older snapshot, so those still resume.
- **Cost.** One more pass over the terrain and one lock transfer per rank. The benchmark's terrain is seeded, and is not compared.
- **Tests.** The finding, and `Application.RanksWithDifferentRastersAreRefused`.
