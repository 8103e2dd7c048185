# A restarted rank reads another host's differing installation (open)

Finding: `differing_installation_changes_result`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** A rank printed its new host's copy of a file in a read-only mount, with status 0.
- **Cause.** Installed paths count as equal, and the failed host can no longer describe its copy.
- **Fix.** None was built. Hashing the installation was [rejected](differing-common-input.md), and marking each such read would mark every restart that imports a module.
- **Test.** The finding's script shows the bug, and its control passes.
