# Eight broadcasts of 1 MiB exceed a commit's 8 MiB

Finding: `eight_full_broadcasts_are_refused`, by the tester of the clients and connectors (a model). It is open.

- **Symptom.** The eighth broadcast of `TDM_MAX_SLOT_SIZE` fails with "more than TDM_MAX_CONTRIBUTION_SIZE".
- **Cause, from reading.** `tdm_broadcast_bytes` adds a word with the size, which `Worker::contribute_value` counts
  against the limit.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
