# A rank with a long working directory was lost

**Finding.** From reading, after [the fix for directories](directory-identity.md), by a model.

**Symptom.** The rank counted as protected, and its replay failed: "the working directory '' is not accessible".

**Cause.** `/proc` reports no path of `PATH_MAX` bytes or more, and `open` accepts none.

**Fix.** Such a path is assembled from the entries of its ancestors, and opened in parts. A file has no link to its directory, so it is
searched in the working directory. Any other is mapped for a moment, because `/proc/self/maps` reports paths of any length. If that
fails, the rank is reported as unprotected.

**Cost.** None for shorter paths.

**Test.** `long_working_directory`.

**Compared with the manual of 0.2.0.** Files "Open again at the same offsets", with no limit on their paths. At first only the
working directory was searched. The reviewer of changed tests (a model) showed that regression in `long_file_path_loses_rank`.

`unlinked_long_path_unprotects_rank`, by the auditor of the known issues (a model), showed that the path from `/proc/self/maps` was refused for
an unlinked file, because it could not be opened. No restore opens it, so it is now accepted.
