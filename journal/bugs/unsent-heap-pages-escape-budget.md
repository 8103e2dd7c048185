# The memory budget omits unsent heap pages

Finding: `unsent_heap_pages_escape_memory_budget`, by the tester of the core (a model). It is open.

- **Symptom.** A job whose data is in the heap gets no warning that it does not fit after a failure. One crash then
  exceeds the limit, and ends the job with 1.
- **Cause, from reading.** `estimate_mapped_bytes` derives the used heap from the size of the node's memory file, which
  has neither unsent nor deferred pages.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
