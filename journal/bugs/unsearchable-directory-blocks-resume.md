# A resume is refused after the job has removed a directory's search permission (open)

Finding: `unsearchable_directory_blocks_resume`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The resume ended with 1, and named the file.
- **Cause.** The plan of the rollback cannot look into the directory.
- **Fix.** None was built. The plan [may not change that mode](owner-of-new-directory.md), because a refused resume must change nothing.
- **Test.** The finding's script shows the bug, and its control passes.
