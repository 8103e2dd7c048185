# A rank with a new subprocess counted as protected

Found by reading, and reproduced by the fixer of signals (a model).

- **Symptom.** `tidemark status` showed a rank as protected while a child of its second thread ran. A restart would have lacked that child.
- **Cause.** The checkpoint looked for children before it suspended the threads, and then cleared the note that a subprocess had started.
  It showed only in a rank that was already unprotected: otherwise the end of the protection closes the checkpoint's file.
- **Fix.** The checkpoint looks again after the suspension. No thread is suspended between the trap of `clone` and the call, and a thread inside
  `fork` counts as a child. The mark of descendants is cleared only while the threads are suspended.
- **Cost.** One `waitid` per checkpoint, and a second listing of `/proc` after a subprocess.
- **Test.** `subprocess_starts_during_checkpoint`. It does not reach the two intervals inside the trap and inside `fork`.
