# A rank that committed only in condition waits took no checkpoint

Finding: `condition_waits_allow_no_checkpoint`, by two testers of the core (models).

- **Symptom.** After twice `--max-replay-time`, each rank of a monitor loop was unprotected, and one crash ended or stalled the job.
- **Cause.** A regular checkpoint follows an API call, but cannot follow an acquire, with which each condition wait ends.
- **Fix.** If a checkpoint is due, the wait's release takes a commit checkpoint.
- **Tests.** The finding's script.
