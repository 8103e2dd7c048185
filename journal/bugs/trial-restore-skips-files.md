# The trial restore checked no file of a program that rotates its restart files

A tester of stop and resume, a model, found it by reading.

- **Symptom.** With an open output missing, the resume rolled all files back, consumed that output's records, and then failed. Putting the output back no longer helped.
- **Cause.** The trial precedes the rollback, so it omitted all checks of files once any record restored a path.
- **Fix.** The trial gets the paths that the plan restores, and omits only the files at or below those.
- **Remaining.** An image with an input log still has no such checks, because the log may move its files.
- **Cost.** None measured.
- **Test.** `trial_restore_omits_only_the_restored_paths` in `tests/resume/refusal_test.py`.
