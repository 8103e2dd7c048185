# A `single nowait` block that polls for a later one stalls a restart for 60 s (open)

Finding: `polling_single_block_stalls_replay`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The job took 64 s, and its control 4 s.
- **Cause.** The other thread waits for thread 0 at the first block, and after a restart that wait takes 60 s to end.
- **Fix.** None was built. The timeout after a restart was not examined.
- **Test.** The finding's script shows the bug, and its control passes. A crash after an output that follows the region caused no stall.
