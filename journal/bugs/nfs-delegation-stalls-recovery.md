# An NFS read delegation stalls the membership directory

Finding: `nfs_delegation_stalls_recovery`, by the tester of sites (a model).

- **Symptom.** With `--membership-directory` on NFS 4, the recovery from a host's power loss took 98 s instead of about 10 s.
- **Cause.** Each client holds a read delegation of the current record. `prune_records` unlinked that file
  inside the swap, and the server delays the call until the failed client's lease has expired.
- **Fix.** Another thread removes the old records, and each record has a directory of its own. The job now ends 11 s after the crash.
- **Rejected, from reading.** The thread alone, because a blocked `unlink` holds the client's lock of `register`, which the next read needs. Keeping old
  records for some time, because a client need not return an unused delegation.
- **Cost.** One `mkdir` and one more sync per swap. Records of the earlier format are still read.
- **Limit, from reading.** With write delegations, a host that fails within seconds of its own swap may still hold one for the current record.
- **Tests.** `DirectoryStoreTest.SwapsDoNotWaitForTheRemovalOfOldRecords` and `RecordOfAnEarlierReleaseIsReadAndReplaced`. The finding runs on request.
