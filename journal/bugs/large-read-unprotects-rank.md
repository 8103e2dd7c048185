# Reading over 4 GiB in one interval unprotects the rank

Finding: `large_read_unprotects_rank`, by the tester of the core (a model). It is open.

- **Symptom.** Rank 0 reads the whole grid between two commits, and is reported as unprotected. Killing it then ends the
  job with 1.
- **Cause, from reading.** First reads of pages are always logged, and no checkpoint is possible inside an interval.
  `Checkpoints::add_inputs` removes the protection at four times `max_input_log_bytes`.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
