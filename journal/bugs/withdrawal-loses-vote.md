# Short pauses removed a live host from etcd

Finding: `withdrawal_loses_etcd_vote`. Found by the tester of the cluster, a model.

**Symptom.** On three hosts, one crash after a withdrawal stopped the job.

**Cause.** One exchange that timed out after 1 s removed the voter of a node outside the job.

**Fix.** The silence must last for the failure timeout. A refused connection still suffices.

**Cost.** The voter of a silent node outside the job is replaced later.

**Test.** The script, and `MemberFailureTest.PausingNodeOutsideTheJobKeepsItsVote`.
