# Under `--restart phases`, a running subprocess made each commit visit all traced paths

Finding: `running_subprocess_slows_phase_commits`, by the tester of files (a model).

- **Symptom.** After 3,000 temporary files, a barrier took 34,979 µs of processor time instead of 98.
- **Cause.** The rank kept all entries while any child ran, because a call might be in progress.
- **Fix.** The tracer counts the calls in progress. Without one, the rank keeps only the entries of unchanged files that exist. The same run then took 91 µs.
- **Not covered.** A subprocess that stays inside such a call, as in the `open` of a named pipe, has the old cost.
- **Tests.** The script compares times, so it is `slow`. `TracedChanges.KeepsOnlyUnchangedFilesOfFinishedCalls` counts the visits.
