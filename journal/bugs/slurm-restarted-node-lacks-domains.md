# Under srun with a topology, a restarted node could not rejoin

Finding: `slurm_restarted_node_lacks_domains`. Found by the tester of membership, a model.

**Cause.** The domains are part of the job's key, and are exchanged only at the start.

**Fix.** Each node saves the result with the IDs of the job and of the Slurm step. Node 0 also confirms each name, after which its sender waits for the list, so
a late node 0 no longer splits the keys (by reading; no test).

**Limit.** Without a run directory there is one file for each host and node index, which a second job with both overwrites.
