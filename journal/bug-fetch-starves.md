# Lock traffic starved a page fetch

Found by the tester of the core, a model.

- **Symptom.** A read of a page did not return while another worker of its node kept taking a lock under which that page changed.
- **Cause.** The cache refuses a reply that is older than a write notice. If the home's link is slower than the lock's, every reply is.
- **Fix.** After three outdated replies, the node starts no acquire until that fetch has completed.
- **Cost.** The node's other workers then wait for the rest of that fetch.
- **Test.** `fetch_starves_under_lock_traffic`.
