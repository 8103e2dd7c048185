# A tiled array needs four times its size under `ulimit -v`

Finding: `tiled_array_exceeds_address_limit`, by the tester of the clients and connectors (a model). It is open.

- **Symptom.** An array of 8 GB is mapped under a limit of 14 GiB, and its first access ends the job.
- **Cause, from reading.** `WindowMemory` maps the whole array three more times in every rank, and only in the first
  page fault.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
