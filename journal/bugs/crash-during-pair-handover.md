# On two hosts, one crash during the handover of an etcd member ended the job

Finding: `crash_during_pair_handover_loses_store`. Found by the tester of drains and membership, a model.

**Symptom.** The node with the other member crashed within a second of a drained node's handover. The store stayed unavailable, although that node was restarted.

**Cause.** The drained node destroyed its member with its log, and the sibling started empty. Until that had caught up, the other host had the only log.

**Fix.** `LogHandover` moves the member's files to the sibling, whose etcd starts from them. The sibling can then restore the other host's member.

**Why it is safe.** Old files must never count as a complete log: the other member would be restored from them, and used records would be lost.

- The files are complete unless another process has run that member since. Each node renews its identity when its member ends. The directory is named after the identities of all
  nodes of the host, and the sibling asks them again once its etcd answers on the peer port. A check before the start does not suffice, because the sibling can be paused after it.
- The drained node's answer also shows that its reaper has not begun to remove the files.
- The member list of that start has only the member itself. If a purge of `TMPDIR` has removed the log, etcd fails instead of joining without one.
- Under `--unsafe-no-fsync`, etcd kept acknowledged entries in a buffer until its pull request 12751 of March 2021. Releases before 3.4.23, the tested one, pass no files.

**Rejected.** A lifetime for the files needs a delay of every empty start, and so of every recovery on two hosts.

**Limit.** If a node of the host is silent, has exited or has another `TMPDIR`, the sibling starts empty as before.

**Cost.** A silent node of the host delays the handover by up to 2 s. No message changes.

**Test.** The finding.
