# A replaced common file, or `git status`, made a host's loss unverified

**Found by** a model's reading of V6, and `git status` by the tester of sizes and host files (a model). Both jobs were exact at 98936ca6.

**Symptom.** Every host had the result of an earlier job in a common directory. A rank replaced it, its host was lost, and the job ended with 1. So it did after a wrapper had run `git status` there.

**Cause.** A copy never replaced a different file. `git status` rewrites the index of a copied repository on each host, with that host's inode numbers and times.

**Fix.** A copy replaces a common file that is unchanged on the last host, under the checks of a live `O_TRUNC`: any other rank's use of that path still makes the job unverified.
Workers of a job with several addresses get `GIT_OPTIONAL_LOCKS=0`, with which git skips that refresh. Counting the index as disposable was rejected, because `git add` would be lost silently.
Other commands of git that refresh the index were not tried.

**Test.** `replaced_common_file_is_called_lost`.
