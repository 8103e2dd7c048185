# A rank with a low limit of open files counted as protected

**Finding.** `lowered_descriptor_limit_loses_rank`, by the tester of the clients, a model.

**Symptom.** A rank set `RLIMIT_NOFILE` to 512 after `tdm_init_worker`. Its replay ended with `SIGBUS`.

**Cause.** Only the initialization checked the limit. Under a lower one, the library's descriptors cannot move to 900.

**Fix.** Such a limit ends the protection, and prevents checkpoints until it is raised, as the manual states for `ulimit -n`.

**Cost.** One system call per checkpoint.

**Test.** The finding's script.
