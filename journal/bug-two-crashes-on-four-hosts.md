# Three replicas on four hosts outlasted their store

Finding: `k18_three_replicas_two_crashes`. Found by the tester of the known issues, a model.

**Symptom.** Two crashes at once ended the job, although both nodes returned.

**Cause.** The store had three voters, and a member never restarts from its files.

**Fix.** Such a job has four voters. Their quorums overlap in two members, so exactly one may restart empty; see `voter_quartet.h`.
While both hosts stay away, the job waits, because two of four are no majority. Jobs on three hosts are unchanged.

**Cost.** A fourth etcd process.

**Test.** The script, and `QuartetTest`.
