# The launcher read its working directory once per host

Found by `system.Site.HostsNeedOnlyTheLogicalPathOfTheWorkingDirectory`, which failed once on a loaded machine.

- **Symptom.** The last host got only the physical path, and did not start.
- **Cause.** The test replaces the symbolic link while the launcher starts its sessions, and the launcher looked during that replacement.
- **Fix.** It reads both paths once, before the first session, so all hosts get the same ones.
- **Test.** That test; the failure was not reproduced at will.
