# A resume is refused after the reboot of a host with an open output on its own disk (open)

Finding: `rebooted_host_cannot_resume_local_output`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The resume ended with 1, and changed no file.
- **Cause.** A host is identified by its boot ID, so it counts as another one after a reboot.
- **Fix.** None was built. The file would need an identity that outlasts a reboot, and a check that its unflushed writes have survived it.
- **Test.** The finding's script shows the bug, and its control passes.
