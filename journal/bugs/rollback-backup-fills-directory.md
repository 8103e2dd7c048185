# A job that had appended more than its snapshot directory holds could not be resumed

Finding: `rollback_needs_space_for_all_appends`, by the tester of the operator's tools (a model).

- **Symptom.** Each resume ended with `ENOSPC`, and left the directory full.
- **Cause.** Every backup was copied to the snapshot directory, and a partial copy stayed.
- **Fix.** A backup that needs over half of the free space, or meets `ENOSPC` or `EDQUOT`, goes to its file's own file system. A failed copy is removed, and zeros become holes.
- **Cost.** A directory `tidemark-rolled-back` may appear beside the outputs.
- **Test.** The finding's script.
