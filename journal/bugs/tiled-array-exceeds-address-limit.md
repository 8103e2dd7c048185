# A tiled array needed four times its size under `ulimit -v`

Finding: `tiled_array_exceeds_address_limit`, by the tester of the clients and connectors (a model).

- **Symptom.** An array of 8 GB was mapped under a limit of 14 GiB, and its first access ended the job.
- **Cause.** `WindowMemory` mapped the whole array three more times in every rank, and only in the first page fault.
- **Fix.** It maps only the range from the rank's first declared cell to its last, and in `tdm_map_tiled_array`, which reports a limit.
  The input log has the outcome, so a replay takes the same branch.
- **Not changed.** The three mappings are what makes a chunk cheap to open. With the script's two ranks they still exceed its limit, so it
  passes by the error. The manual now states the need.
- **Test.** The script.
