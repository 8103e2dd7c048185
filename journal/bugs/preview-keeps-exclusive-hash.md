# A preview kept the hash of an exclusive page that was written later

Findings: `preview_keeps_stale_exclusive_hash` and `column_strip_preview_keeps_stale_hash`, by the tester of the core and its locks (a model). A regression of the change that hashes a rank's pages before it gets a lock.

- **Symptom.** With `--exclusive-pages`, a correct replay "diverged" after one crash, and the job lost that rank's commits.
- **Cause.** The preview kept a block's hash if none of its pages was writable, because a later write would fault and forget it. But only the stager forgets hashes, and it never sees an exclusive page.
- **Fix.** The preview keeps no hash of a block with an exclusive page. The default settings have none.
- **Tests.** The first finding. The second needs 2 GB, so CI does not run it.
