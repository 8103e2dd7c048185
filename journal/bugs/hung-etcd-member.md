# A hung etcd member was never replaced

Finding: `hung_etcd_member_is_never_replaced`. Found by the tester of the cluster, a model.

**Symptom.** One crash, long after a member had hung, left the store without a quorum.

**Cause.** A member counted as live if its node answered.

**Fix.** `MemberWatchdog` asks the local member for its status, and reports it as hung after five failures. The leader then replaces it.
One of two voters is restarted, if the other has the whole log.

A model that tested this fix found that an idle member on a frozen disk still answers (`etcd_member_on_frozen_disk`). The watchdog
therefore also writes one byte beside the member's files, on another thread, and counts a blocked write as a failure. That alone left a
stall of 30 s, in which the job waited for a third voter on the same host, so a host with a hung member no longer counts as usable.

**Cost.** One local request and one write per second and member.

**Test.** `MemberFailureTest.HungMember*`, and the scripts.
