# The records of a SIGTERM handler hid the program's own

Found by the tester of the fixes of signals (a model), after handlers inside barriers had become logged.

- **Symptom.** A handler printed or read a clock inside a barrier, and returned. A later line with a clock reading appeared twice, with exit status 0.
  With a commit after that line, or a mapped file, the rank was lost.
- **Cause.** Only calls and commits skipped optional records. A clock reading took the handler's value or a new one, and `mmap` found the handler's write.
- **Fix.** Two hints enclose the handler's records, and a replay skips them before it looks for a hint. A mapping skips optional records as a commit does.
- **Test.** `sigterm_handler_hides_clock_readings`.
- **Open.** `sigterm_handler_in_barrier_changes_file`. Such jobs continued before handlers were logged there. Undoing that would repeat appends without an error again.
