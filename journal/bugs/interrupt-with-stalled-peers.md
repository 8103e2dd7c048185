# SIGINT with stalled peers killed a handler and was lost

Finding: `k38_sigint_handler_killed`, by the tester of the known bugs (a model).

- **Symptom.** The worker's file stayed empty, its node exited with 130, and the other nodes took that for a crash.
- **Cause.** The grace period ran while the worker had no lease and its write waited for a backup. A node without a majority also records no result.
- **Fix.** An interruption is recorded without a majority; the store's version check still refuses an evicted node. After the job's end, the grace
  period is extended by the time without a lease or with a waiting output, by at most 5 s.
- **Limit.** If the store is unreachable too, as the job's own etcd is when most nodes are stalled, the handler must not write, because the rank may run elsewhere.
- **Tests.** The finding's script, and `LeaseTest.IsExtendedForTheExitOfAnInterruptedNodeWhosePeersArePaused`.
