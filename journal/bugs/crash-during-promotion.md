# A crash during the promotion of an etcd member ended the job

Finding: `k17_voter_dies_during_promotion`. Found by the tester of the known issues, a model.

**Symptom.** The store never answered again, although all three nodes ran.

**Cause.** After the announcement of a promotion, `VoterPair` refused to restore a lost voter, and the learner had no vote yet.

**Fix.** The voter is restored if neither the survivor nor the learner knows of the promotion. So that this loses no record that a node
has used, a new version is returned only after a further write. `voter_pair.h` has the argument.

**Cost.** One more etcd write per reconfiguration (not timed).

**Test.** `PromotionTest`. The script passed 14 rounds.
