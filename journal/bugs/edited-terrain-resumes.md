# tidemark-flood resumed with an edited terrain

Finding: `k11_edited_terrain_resumes`, by the tester of the known bugs (a model).

- **Symptom.** After a narrow levee was added, `--resume` reported the old flood with status 0.
- **Cause.** The snapshot's hash samples only 64 x 64 cells.
- **Fix.** Each rank that continues a run compares its part of the shared bed with the terrain. The hash is unchanged, so older
  snapshots still resume, and are checked too.
- **Cost.** A rank that resumes, or starts again in `main`, evaluates its part of the terrain once.
- **Test.** The finding's script.
