# Lock traffic starved a page fetch

Found by the tester of the core, a model.

- **Symptom.** A read of a page did not return while another worker of its node kept taking a lock under which that page changed.
- **Cause.** The cache refuses a reply that is older than a write notice. If the home's link is slower than the lock's, every reply is.
- **Fix.** After three outdated replies, the node starts no acquire until that fetch has completed.
- **A bug of that fix** (`stale_cancellation_ends_condition_wait`, by a tester of the fixes, a model). Cancellations waited for the fetch too,
  also when their acquire had started and was then granted, so one ended a later condition wait. A cancellation now waits only behind its request.
- **Cost.** The node's other workers then wait for the rest of that fetch, also in a timed acquire.
- **Test.** `fetch_starves_under_lock_traffic`. Its first versions passed without the fix, because the slow links also stalled the commits.
