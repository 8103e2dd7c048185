# `system` left a rank unprotected until its next commit

Finding: `k21_system_call_per_step`, by the tester of the known issues (a model).

- **Symptom.** With one `system("mkdir -p output")` per step, nearly any crash of that node ended the job.
- **Cause.** Every subprocess discarded the rank's checkpoint, because the child's effects are in no log.
- **Fix.** `system` is logged as an output, and a replay returns its status. That is exact only if the child has changed nothing that a
  restore rebuilds. So the node compares the offsets of the standard streams, and the worker those of the inherited files. Any change, a remaining
  descendant, an inherited pipe or unlinked file, or a disposition of `SIGCHLD` ends the protection as before. The next commit still takes a checkpoint.
- **Cost.** One more round trip to the backup, and two to the node, for each call. The job no longer warns of a silent command.
- **Tests.** The finding's script, and `system_call_is_not_repeated`.
- **Open.** `printing_subprocess_loses_rank`. During a command its effect is in doubt, so a failure there loses the rank. `status` and the
  failure timeout treat it as unprotected meanwhile.
- **Rejected.** A checkpoint directly after the call: it is impossible with uncommitted writes. Relaying the child's output through the
  log: a background command would keep the relay's pipe.
