# Tests that changed with deterministic OpenMP regions

| Test | Change | Reason | Old verdict | New verdict |
|---|---|---|---|---|
| `restart_jobs.strict.thread_sums_are_sent` | The job gets `--openmp native`. Workload, fault and assertions are unchanged | It asserts that sums in an unknown order are sent as diffs. By default the sum now has a fixed order, and `restart_jobs.openmp.gnu_regions_are_rebuilt` covers that | Passed | Passed |
| Finding `printed_openmp_sum` | Marked as fixed | Its replay now rounds as the original did | BUG | PASS |

A tester (a model) that did not write the change accepts both: the option keeps the old test's subject, and the finding is unchanged.

Every fourth process of the simulator's scenarios with checkpoints and without unreproducible events now asks for audits. That can change the schedules of existing seeds.
A model that did not write the change accepts it: it removes no check.
