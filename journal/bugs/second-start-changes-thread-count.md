# A second start got another host's thread count

The tester of OpenMP regions and automatic restart, a model, found it.

**Symptom.** Hosts had two and three usable cores. One crashed while its rank only read its input. The job ended with status 0, and with other bits than an undisturbed one.

**Cause.** Each node set `OMP_NUM_THREADS` and its relatives from its own share of the cores, also for a rank that had first started elsewhere.

**Fix.** A rank's first start appends a `CoreCountEntry` to its shard, and every start takes the count from the rank's record. That also covers spares and `--restart phases`.
The start does not wait for the backups: the entry precedes every effect in the log, and a host that fails before it has sent the entry cannot be told from one that never started the rank.

**Tests.** `second_start_changes_thread_count`, and `UnverifiedResults.EveryStartHasTheCoreCountOfTheFirst` in the simulator.
