# A restart after SIGTERM lost the contents of a file

Found by the tester of the fixes of signals (a model). Both cases had lost the rank with an error until replays skipped the calls of an exit.

- **Symptom.** With exit status 0, a successor read the value with which the exit had replaced its file. In a shared file, another rank's zeros were missing.
- **Cause.** A file counted as empty by its size after `open`, so `O_TRUNC` always passed. The undoing of an extension took zeros for a lost part of its own write.
- **Fix.** After `SIGTERM`, a hint marks each `open` that truncates data, and no replay skips it. An extension is undone only if the file has its exact bytes.
- **Cost.** An exit that replaces a file loses the rank again, also if the program never reads it (`sigterm_effect_outlives_worker`).
- **Test.** `sigterm_exit_truncates_file`.
- **Open.** `sigterm_exit_leaves_new_file`. Equal bytes of another rank have [their own entry](sigterm-undo-removes-equal-bytes.md).

**Compared with the manual of 0.2.0.** A failure included "a worker that dies of `SIGKILL` or `SIGTERM`", and "When a machine or a
worker process fails, its ranks continue". The script's three jobs lose their rank, and only the first was in an open finding.
`sigterm_exit_leaves_new_file` now has all three. They also fail at b9f3803.
