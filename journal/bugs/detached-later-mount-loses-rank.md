# A rank is lost after a later mount with its open file was detached (open)

Finding: `detached_later_mount_loses_rank`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The rank was lost, although it counted as protected.
- **Cause.** A process records the mount points only at its first checkpoint, and `/proc` omits a detached one from the path.
- **Fix.** None was built. [The recorded mount points](remounted-output-loses-rank.md) would have to be read again whenever the rank opens a file in an unknown mount.
- **Test.** The finding's script shows the bug, and its control passes.
