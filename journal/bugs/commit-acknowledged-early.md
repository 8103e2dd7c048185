# A release without writes was acknowledged without a network

Finding: `k14_release_acknowledged_when_cut_off`, by the tester of known limits (a model).

- **Symptom.** A node that was cut off returned `TDM_OK` from a release.
- **Cause.** A protected rank's release without writes did not wait for the backups. An empty arrival similarly reached
  the barrier before its backups, and relied on a recovery path that 60,000 seeds reached once.
- **Fix.** Both shortcuts are deleted, with the simulator's allowances for them.
- **Cost.** One round trip for each read-only critical section, and for each barrier that directly follows a release.
- **Tests.** The script. With the restored check, 33 of 300 seeds with checkpoints fail without the fix.
