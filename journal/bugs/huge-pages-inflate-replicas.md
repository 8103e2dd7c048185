# Huge pages inflate interleaved replicas

Finding: `huge_pages_inflate_replicas`, by the sixth tester of the core (a model), from reading the page store.

- **Symptom.** Four ranks on four nodes own rows of 64 KiB in turn. Once the homes had moved, a node's page file took 96 MiB for
  64 MiB of replicas; with strips it took 64 MiB. With twice that grid and `--memory-limit 220M`, the healthy job ended with "the
  replicas of 2 shards take 174891008 bytes". It finished with strips, and with the same rows under `PR_SET_THP_DISABLE`.
- **Cause.** `SharedPageStore::populate_pages` collapses a range of 2 MiB of which half is stored, whatever the limit.
- **Fix.** Only a range whose pages are all stored becomes a huge page. The worker already had that rule.
- **Cost.** Other ranges keep small pages. It was not measured by itself.
- **Tests.** The script, and `node.SharedPageStore.*`.
