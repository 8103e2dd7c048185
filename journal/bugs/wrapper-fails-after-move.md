# A wrapper that failed after a move ended the job

Finding: `returning_host_fails_in_wrapper`, by the tester of the operator's tools (a model).

- **Symptom.** A host returned without a file that the wrapper sources. A rank moved there and was lost, although the job had recovered.
- **Cause.** The trial restore omits the wrapper, and any failed start counted as the rank's own failure.
- **Fix.** If a moved rank fails before it has initialized, its node ends its incarnation. That is one failure with all copies complete, so
  the backup continues the rank. The node joins again, and refuses later moves with the first error.
- **Rejected, by reading.** A wrapper on trial could truncate the files of the rank, which may yet stay.
- **Cost.** One recovery, which also restarts the node's other ranks. The node gets ranks for balance only after its process is restarted.
- **Still open.** That node still holds backups, so a later failure can start a rank there, and lose it. One replica allows no return.
- **Test.** The finding's script, with checkpoints and with `--restart phases`.
