# An etcd member on a read-only disk was not replaced

Finding: `etcd_member_on_read_only_disk`. Found by the tester of the operator's tools, a model.

**Symptom.** A member's `TMPDIR` became read-only. The member exited at the next recovery, so one crash lost the quorum and the job.

**Cause.** `MemberProcess::check_disk` ignored the result of its write, and an idle etcd does not access its disk.

**Fix.** A failed write counts like a blocked one. After five in a row, the leader replaces the member.

**Cost.** A member is also replaced if its disk would have recovered after more than 5 s.

**Test.** The script.
