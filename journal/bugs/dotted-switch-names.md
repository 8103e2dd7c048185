# Slurm switches with a dot in their names gave no failure domains

**Found by** the tester of sites, a model, with emulated variables. The loss of one leaf switch ended the job, without a warning.

**Cause.** The leaf was the component of `SLURM_TOPOLOGY_ADDR` at the index that the pattern gives, which was `leaf` on every host.

**Fix.** If the address without the node's name has more dots than the pattern, that whole path is the domain, in `tidemark node` and in `job.sbatch`.

**Tests.** `dotted_switch_names_give_no_domains`, `Slurm.SwitchesWithDotsInTheirNamesAreDistinguished`. The change of `job.sbatch` has no test. **Cost.** None.
