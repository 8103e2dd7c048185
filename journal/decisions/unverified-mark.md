# The unverified mark

**Problem.** A restart that Tidemark cannot show to be exact must not end with status 0, but ending the job would discard a
result that is usually right. The first version of the mark was an error line in the rank's output stream. A later failure or a
snapshot lost it, and without a launcher the rank's exit ended the job before the other ranks had finished.

**Decision.** The mark is a field of the rank's `CommitRecord`, set by an `UnverifiedEntry` (`unverified_results.h`).

- The shard's log orders it before the rank's next commit, output and exit. A worker also waits for the backups before the doubtful call.
- Each arrival at a barrier carries the mark of the lowest rank up the tree. The root ends the job with it, and writes it into a snapshot.
- The job ends with the internal status 257, which each node turns into 1 and the report's key `unverified`.

| Option | Verdict |
|---|---|
| A field of the membership record | Each mark would be an epoch with a recovery, and the store may be unavailable when the rank needs to continue |
| A new field beside the job's exit status | The status travels through the store, `JobEnd`, the marker of an ended etcd cluster and `handle_missed_end`. A reserved value needs no change to those |
| Keep it in `RestartState` | That state is reset by a start in `main`, which is itself a cause |
| A new key in manifests of version 1 | Readers ignore unknown keys, so an earlier release would resume with status 0. Only a marked manifest has version 2 |
| Fail a replay that meets a cause | Its commits are verified anyway, so the rank continues and sends the mark before it is live |

**A node that is no longer the rank's primary** can also set a mark: it has woken from a pause, and finds a child of the old
process. It adds the mark to its own arrivals after it has joined again. If the job ends first, it exits with 1, and so does the launcher.

**Simulator.** `MarkChecker` requires a mark at the job's end and in each later snapshot once a marked rank's commit or output was
acknowledged, and rejects one without a cause. Its first version rejected the mark after a failed replay of a rank without effects.
That mark is intended: an `UnprotectEntry` counts as an effect, because no node observes the rank afterwards.
