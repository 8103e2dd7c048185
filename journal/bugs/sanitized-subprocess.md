# A host's loss after a subprocess with AddressSanitizer is unverified (open)

Finding: `sanitized_subprocess_makes_loss_unverified`, by the tester of sizes and host files (a model).

**Cause.** The leak check clones a task with `CLONE_UNTRACED`, which attaches to its parent. A process has only one tracer, so Tidemark's exits, and the outputs count as unknown.

**Attempt, not kept.** The tracer detached only the caller of that `clone`, and continued. The finding then passed. A second helper called `__lsan_do_recoverable_leak_check`,
and then wrote a local file. With the change, that file was lost with status 0. Without it, the job ended with 1. The change thus trades a false report for a silent loss.

**What a fix needs.** The tracer must attach again before that thread's next call, but cannot stop a thread that it does not trace.
Setting `detect_leaks=0` for subprocesses would avoid the clone, and would hide the leaks that their user looks for.
