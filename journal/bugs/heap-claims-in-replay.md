# A successor sees the heap claims that its failed process made later

Findings: `heap_claims_change_addresses_in_replay` and `restart_count_after_heap_claims`, by a tester of the core (a model).

- **Symptom.** After several claims of the overflow area in one interval and a crash, allocations get other addresses, which loses a
  rank that has printed one. `tdm_get_restart_count` could return 0.
- **Cause.** A claim is a region, which outlives the failure, and the lookups of regions are replayed only up to the last commit. The successor
  took all parts at its first claim, and so omitted a heap scan. That scan's logged value had the same key as the restart count.
- **Fix.** The call log has each lookup of a claim, and each logged value of the library has a label.
