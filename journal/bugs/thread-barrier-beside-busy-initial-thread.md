# A second thread's barrier leaves a rank unprotected while the initial thread computes (open)

Finding: `thread_barrier_beside_busy_initial_thread`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The rank was lost: "it synchronizes on another thread than its initial one, which is not blocked".
- **Cause.** Only the initial thread takes checkpoints, and it can be interrupted for one only in a wait.
- **Fix.** None was built. A running initial thread [could be inside an allocator or a recorded call](thread-clock-ends-protection.md).
- **Test.** The finding's script shows the bug, and its control passes.
