# A hung etcd member was never replaced

Finding: `hung_etcd_member_is_never_replaced`. Found by the tester of the cluster, a model.

**Symptom.** One crash, long after a member had hung, left the store without a quorum.

**Cause.** A member counted as live if its node answered.

**Fix.** `MemberWatchdog` asks the local member for its status, and reports it as hung after five failures. The leader then replaces it.
One of two voters is restarted, if the other has the whole log.

**Cost.** One local request per second and member.

**Test.** `MemberFailureTest.HungMember*`, and the script.
