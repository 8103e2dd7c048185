# A restored external etcd stays unusable

Finding: `external_etcd_restored_from_backup`. Found by the tester of the operator's tools, a model.

**Symptom.** After the restore the job warns, and one crash ends it.

**Cause.** The register's version is below the members', so every swap is refused.

**Fix.** None; the bug is open, and no code was tried. A node cannot simply store its record again: one that was evicted while cut off also has a
record that is newer than the backup, and the store no longer shows which is the latest. Both sides could then derive configurations from different records.

**Cost and limits.** A safe repair needs a new round in which all members of the record confirm that they know no later one. It must also fence delayed
swaps, because the restore makes the key's versions repeat.

**Test.** The finding's script.

**No node can repair it alone.** Let the backup have version 1, and let node A have version 2. In one history that is the latest record. In another, version 3 has evicted A while it was cut off, and commits followed.
A and the restored store have the same state in both. A must therefore hear from other members of version 2, and in the finding one of them has crashed, and could have been the one that continued.
A repair while all members still answer is safe, but is the new round above.
