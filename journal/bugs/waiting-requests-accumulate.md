# Requests without a reply accumulated on a node

Found by the tester of the core, a model.

- **Symptom.** A rank wrote to 4 GiB inside a split barrier, and its node was evicted for not answering. A million signals during an
  outage took a node to 213 MiB.
- **Cause.** Such requests waited in one queue. Each new request made the node compare every waiting stage with all earlier ones.
- **Fix.** Waiting stages are kept by block. A signal during a recovery is discarded: the recovery's end wakes all waiters, and no
  later wait can happen before that signal.
- **Cost.** None.
- **Tests.** `bulk_writes_in_split_barrier_hang_node` and `signals_during_outage_fill_memory`.
