# Tests changed by the refusal of ambiguous input

The [decision](../decisions/ambiguous-input.md) has the reasons.

| Test | Old verdict | New verdict | Replacement |
|---|---|---|---|
| `k18_three_replicas_two_crashes` | Two killed voters return, and the job continues | The quorum stays lost; the known issue is `power_loss_of_two_voters` | `shutdown_of_two_voters` is the same script with `SIGTERM`. `LostQuorumTest.ClosedConnectionsRestoreNoQuorum` has the kill |
| The three other tests of `LostQuorumTest` | The voters were killed | The same assertions | The voters send their final status before the kill |
| `transparent_proxy_restores_stale_quorum`, `converted_text_scale_factor_ignored`, `separate_etcd_clusters_lose_job` | Open | Fixed | Unchanged scripts |
| `paused_node_keeps_hdf5_lock` | Open | Fixed | It waits for `result: `, because a notice of the nodes now has the word `result` |
| The jobs of `tests/etcd/job_test.cpp` that restart ranks | Passed without a run directory | The same assertions | They pass `--run-directory`, which exact output now needs |
| `crash_with_firewalled_etcd_ports` | Open: the job started, and one crash ended it | Fixed: all nodes exit with 1 and name the port, before any step | It passes `--start-timeout 12`. Its control still survives a crash |
| `fortran_target_argument_is_copied` | Open | A documented precondition | The script requires the right result without `contiguous`, and a report of any copy by `-fcheck=array-temps` |
| `restart_after_loss_of_all_markers` | Open | A documented precondition | The script requires a refusal with a shared run directory, and the output of a first start without one |
| `RasterSources.ConvertedIntegersWithTextualScaleFactorAreRefused` | The output of `gdal_translate -unscale` was read | It is refused without `--scale` | The same values are required with `--scale 1,0` |

## The wait for the lease after a FIN

No assertion or limit has changed, because no test demanded an eviction within the lease on a FIN alone.

| Test | Effect |
|---|---|
| `Failure.ExitedNodeIsEvictedWithoutTheTimeout`, `Failure.LossOfEveryCopyEndsTheJob`, `kill_while_release_waits_for_paused_home`, `second_failure_before_recovery` | None: their nodes share a host, which proves the exit. `ClosedConnectionTest` has the bounds between hosts |
| `kill_after_release_that_reached_homes_but_no_backup` | Each of its six kills waits for a lease of 30 s, within its limit of 150 s. Only its cost in `tests/runner/costs.txt` has risen |

## Reviewed by a model that did not write the change

From the diffs: accepted. Rules D, O and X require each change, and the new assertions are as strict.
The job of `k18_three_replicas_two_crashes` is now lost, which the changelog states.

Not checked: no test was run, and the bounds of `ClosedConnectionTest` were not read.

## Proof of an exit within a host

Both tests took a refused connection of a running process for its exit.

| Test | Before | Now |
|---|---|---|
| `ServiceTest.ExitedNodeIsEvictedWithoutTheTimeout` | It destroyed a node inside the test's process, which now waits for a lease of 30 min | That node is a child process, and is killed. The timeout and the assertions are the same |
| `EvictionGuard.UndetectedCrashOfTheOtherCopyPostponesTheEviction` | After 3 s, it required no eviction, and an outage that names node 3. The first 15 s are now an ordinary wait for a lease | It requires no eviction after 3 s, and both after 18 s, when the lease no longer postpones the eviction |
| `Cluster::verify_fencing` of the model | It skipped runs with a firewall within a host | It checks those too |

Reviewed by a model that did not write the change, from the diffs: accepted. Both tests keep their timeouts and assertions, and the model's check is stricter. None was run.
