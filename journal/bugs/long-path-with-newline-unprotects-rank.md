# An open file with a newline in a path beyond PATH_MAX leaves its rank unprotected (open)

Finding: `long_path_with_newline_unprotects_rank`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The rank was lost: "the path of descriptor 3 is too long".
- **Cause.** Only `/proc/self/maps` reports so long a path, and it escapes a newline.
- **Fix.** None was built. The escape is ambiguous, so [the path](long-working-directory.md) would have to be tried in each reading.
- **Test.** The finding's script shows the bug, and its control passes.
