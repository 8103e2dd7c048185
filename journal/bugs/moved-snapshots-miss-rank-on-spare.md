# A moved snapshot directory misses the changes of a rank on a former spare (open)

Finding: `moved_snapshots_miss_rank_on_spare`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The resume repeated an appended line, with status 0.
- **Cause.** Only a node that had a rank before the move has a descriptor through which it can mark the moved journal.
- **Fix.** None was built. A spare would have to open [the journal's directory](moved-snapshot-directory.md) as soon as another node creates it.
- **Test.** The finding's script shows the bug, and its control passes. Two other triggers ended as unverified: an append after the next barrier, whose snapshot marks the journal, and ranks under `unshare --pid`, because of that wrapper.
