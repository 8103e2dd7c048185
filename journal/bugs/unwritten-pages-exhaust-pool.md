# Pages that the program had not written ended a job as uncommitted data

Findings: `threads_read_same_page_under_memory_limit` and `sparse_update_after_bulk_write_under_memory_limit`, by the tester of the paging
(a model).

- **Symptom.** "the uncommitted pages, twins and diffs of this worker need ...", in an interval with few writes or none.
- **Causes.** A read fault at a page that another thread had just fetched counted as a write. And the twins of pages that a prediction had
  opened in vain stayed allocated until the commit, also after the eviction of their pages.
- **Fix.** Unless the processor reports a write, only a thread's second consecutive fault at a readable page is one. Evicting a clean page
  frees its twin for reuse.
- **Cost.** Where a signal does not report writes, a write to a readable page can take one more fault.
- **Tests.** `Coherence.ReadFaultThatAnotherThreadHasServedOpensNoPage`, and the script of the second finding. That of the first is slow.
