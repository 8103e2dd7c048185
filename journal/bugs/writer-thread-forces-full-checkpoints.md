# A second thread's output forces whole checkpoints

Finding: `writer_thread_forces_full_checkpoints`, by the tester of the clients (a model). It is open, and its FINDING.md has the
symptom and the cause. It is a cost of restoring the protection at the next commit. No fix was attempted.
