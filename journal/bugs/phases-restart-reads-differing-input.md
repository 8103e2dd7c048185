# Under `--restart phases`, a rank reads another host's differing input (open)

Finding: `phases_restart_reads_differing_input`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** A rank's first step used the value 1 and its last one 2, with status 0.
- **Cause.** In this mode no node hashes the common directories, and no rank checks what it reads.
- **Fix.** None was built. The nodes could compare whole directories, as for a [second start](second-start-reads-differing-common-input.md). But this mode does not observe which of them a rank reads, so the outputs of an earlier job would make each restart on another host unverified.
- **Test.** The finding's script shows the bug, and its control passes.
