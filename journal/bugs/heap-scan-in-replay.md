# The heap's unsynchronized reads made a replay diverge

Finding: `heap_scan_diverges_in_replay`, by the tester of the core (a model).

- **Symptom.** After a kill, `tdm_allocate_memory` returned another address, and the rank was lost.
- **Cause.** A full arena polls its block headers for other ranks' frees. A replay saw later frees: after the last commit, or in a page that was
  evicted and fetched again.
- **Fix.** The call log has the tickets that a scan has found, and the scan frees exactly the blocks up to those. A page that returns with other
  contents is an event in every mode.
- **Cost.** A second pass over the headers in a scan that finds a ticket.
- **Test.** The finding's script.
