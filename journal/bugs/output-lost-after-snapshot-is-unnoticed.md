# A resume in `main` does not notice an output that was lost after its snapshot (open)

Finding: `output_lost_after_snapshot_is_unnoticed`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The resumed job ended with 0, and no host had the file.
- **Cause.** A snapshot without process images lists no outputs.
- **Fix.** None was built. The manifest would need each rank's outputs and their hosts, and the resume a check on those hosts.
- **Test.** The finding's script shows the bug, and its control passes.
