# A rank with a long working directory was lost

**Finding.** From reading, after [the fix for directories](bug-directory-identity.md), by a model.

**Symptom.** The rank counted as protected, and its replay failed: "the working directory '' is not accessible".

**Cause.** `/proc` reports no path of `PATH_MAX` bytes or more, and `open` accepts none.

**Fix.** Such a path is assembled from the entries of its ancestors, and opened in parts. A file has no link to its directory, so it is
searched only in the working directory. For any other, the rank is reported as unprotected.

**Cost.** None for shorter paths.

**Test.** `long_working_directory`.

**Compared with the manual of 0.2.0.** Files "Open again at the same offsets", with no limit on their paths. The script's third
job is not killed, because it is unprotected. That is a regression: the open `long_file_path_loses_rank` passes at b9f3803.
