# On two hosts, a drain destroyed etcd or never ended

Findings: `drain_of_both_pair_members_loses_store`, `drain_of_pair_voter_never_ends`. Found by the tester of membership, a model.

**Causes.** In a job that started on two hosts, a drained node exited with its member, so two of them could lose both logs. In a job that had shrunk to two, no
candidate was accepted on a host with a member, and a pair cannot lose one.

**Fix.** In the first case the node ends its member before it exits, once a sibling answers and the other host has a complete log. It clears its own `has_complete_log`
before it asks, so two hosts never both proceed. It restarts the member itself if no sibling has after 5 s. In the second case the sibling joins first, and the drained
voter on that host is removed next. That also applies if all voters are drained.

**Cost.** The store is down for about a second in each handover. In the second case one host has two of three votes for about as long; its failure then is final.
Bootstrap assumes that no host has a quorum. To break that, the host would have to be cut off in that second while all others restart empty.

**Left, from reading.** A remaining host that cannot run etcd stays the candidate, so that drain never ends.

In the first case the sibling now [starts from the stopped member's files](crash-during-pair-handover.md).
