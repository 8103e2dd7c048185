# A rank is lost after its working directory was moved far away (open)

Finding: `distant_working_directory_loses_rank`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The rank was lost, although it counted as protected. Without the other entries it continued.
- **Cause.** The restore searches only 20,000 entries for the directory's inode.
- **Fix.** None was built. [The search](directory-identity.md) needs a bound, because it delays the recovery, and `open_by_handle_at` needs a privilege.
- **Test.** The finding's script shows the bug, and its control passes.
