# A replay skipped a command whose file was on the failed host

Findings: `command_output_missing_on_other_host` and `committed_command_output_on_other_host`, by the tester of the fixes of `system` (a model).

- **Symptom.** After `system("tool >local/scratch")` and a crash, the rank read another rank's file on its new host, with status 0.
  Before bug-system-call-unprotects-rank.md, it was reported as lost until its next commit.
- **Cause.** The log has the command's status, but not the paths that it has written.
- **Fix.** The record names the host. A rank that has skipped another host's command is lost at a live call with a host-local path,
  or at a subprocess, until its next commit.
- **Cost.** That also loses a rank whose path has nothing to do with the command. Each such rank was lost before that earlier fix.
- **Test.** The first finding's script, which also requires that a rank without such a call continues.
- **Partly fixed in bug-local-changes-not-tracked.md.** The second finding: a read after a commit, which is older. Extending the check would lose every rank that has ever
  run a command, at its next import or `localtime`.
  `wrapper_truncates_unknown_output` now also applies between a command and the next commit, where the rank used to be reported as lost.

**Compared with the manual of 0.2.0.** The first script accepts a lost rank, and stays fixed. After a subprocess, a rank was
protected again only "At the next checkpoint after it has ended", and its crash precedes that checkpoint.
