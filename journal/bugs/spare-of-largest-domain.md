# A spare in the largest domain ended the spreading of backups

**Found by** the tester of membership and the operator's tools, a model. After one crash, three of four active nodes were in one rack, whose later loss ended the job, without a warning.

**Cause.** Ranks and backups took spares in the order of their indices. The active nodes then failed `can_span_domains`, although idle spares of other racks existed.

**Fix.** A spare comes from the domain with the fewest active nodes. After the first epoch, idle spares also take backups if only that lets the shards span two domains.
An epoch that completes copies warns if a shard has all of them in one domain.

**Tests.** `DomainPlacement.SparesKeepEveryShardInTwoRacks`, `DomainPlacement.LossThatLeavesOneDominantRackIsReported`, `spare_of_largest_domain_ends_spreading`. **Cost.** Such a spare is no longer idle.
