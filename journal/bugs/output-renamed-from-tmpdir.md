# An output from TMPDIR had no copy

Found by the tester of the clients (a model).

- **Symptom.** One crash ended the job with 1 if the rank had published a small file with `shutil.move`, `shutil.copy` or `shutil.copy2` since its checkpoint.
- **Cause.** The replay of the rename removed the rebuilt scratch file, and that of `chmod` or `utimensat` discarded the copy.
- **Fix.** The replay reads the scratch file into a copy before it removes it, unless the file is mapped. It repeats both attribute calls in the copy, which now has a
  modification time, so that the time from `copy2` is not silently dropped. `chown` and `setxattr` still discard a copy.
- **Tests.** `output_renamed_from_tmpdir_has_no_copy` and `copied_output_has_no_copy`.
