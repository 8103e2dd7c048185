# Python's `subprocess` removed the rank's signal handlers

Found by the tester (a model) of the fixes for local files, whose load used a timer.

- **Symptom.** Without any fault, a rank with a handler of `SIGALRM` was terminated by that signal once it had called `subprocess.run`.
- **Cause.** Python's child of `vfork` resets each handled signal to `SIG_DFL`. For the fatal signals that a worker reports, `to_kernel_handler` replaced
  that by `handle_fatal_signal`, which the call filter stored in `wrapped_handlers`. The child shares that table with its parent.
- **Fix.** `to_kernel_handler` changes nothing in a child, which reports no exit anyway.
- **Test.** `subprocess_resets_signal_handlers`.
