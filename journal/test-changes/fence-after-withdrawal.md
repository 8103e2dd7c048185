# The membership model checks a withdrawn node's lease at the recovery

`Cluster::verify_fencing` required that no absent node has a lease when a record is installed. For a node that has withdrawn, that rule
caused [a hang](../bugs/store-outage-during-drain.md). The model now requires it for such a node when all members have entered the newest epoch, which is the
earliest time at which a rank can start, and checks that at each delivery. For evictions the check is unchanged.

`ServiceTest.JobFormsInAStoreWithTheRecordOfAnEarlierRelease` cuts the record at the same field as before, which is no longer the last.
`doctor_misses_unprotected_ranks` also requires status 1.

**Review.** A model that did not write the change accepted it, with one gap: `verify_fencing` compared only with the newest record, so it skipped an epoch whose
successor was installed before its last delivery. Each delivery now also checks the record of the delivered epoch, and counts members that have entered a later one.
