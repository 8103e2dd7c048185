# Four hosts in three domains did not survive the loss of one

Finding: `four_voters_do_not_survive_domain_loss`. Found by the tester of membership, a model.

**Cause.** The target stayed five voters, so four remained, two of them in one domain.

**Fix.** `select_voter_count` gives three for fewer than five usable hosts in three domains, and commits wait for that.

**Not changed.** With 3 + 1 + 1 hosts, three voters would survive any domain, but five survive any two hosts, which `--replicas 3` needs. The manual lists that layout.

**Tests.** The finding, and `DomainStoreTest.FourHostsInThreeRacksKeepThreeVoters`.
