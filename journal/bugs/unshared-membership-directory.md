# A job started although its hosts did not share the membership directory

Finding: `k19_purged_tmpdir`, its third variant. Found by the tester of the known issues, a model.

**Symptom.** The job ran with warnings, and the crash of node 0 ended it.

**Cause.** Only the coordinator needs the store at the start. The others get the first record from their peers.

**Fix.** The directory's first user publishes a random number in it, and each announcement of the formation carries that number. A node
that receives another one fails the start, and names the option. A node that cannot read the number is not refused, so a stale
cache of an NFS client loses no job.

**Cost.** Such a job no longer runs, even without a failure.

**Test.** The script, and `DirectoryStoreTest.IdentityIsEqualOnlyInTheSameDirectory`.
