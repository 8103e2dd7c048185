"""Three hosts with the default store. The firewall of host 2 admits the node's port, but not those
of etcd. The job must be refused before its first step. The control has no firewall, and must
survive the power loss of host 1.
"""
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2],
    ["--unavailable-timeout", 20, "--start-timeout", 12, "--", "./worker", 10**9, 40000, 1 << 18],
    is_echoing=True,
)
if not IS_CONTROL:
    cluster.block_etcd_ports(2)
cluster.start_nodes()
if not IS_CONTROL:
    cluster.wait_for_exit(70)
    statuses = cluster.get_exit_statuses()
    is_refused = (
        set(statuses.values()) == {1}
        and cluster.wait_for_output("could not start.*of node 2 .*accepts no connection", 1)
        and cluster.step <= 0
    )
    exit_with_verdict(int(not is_refused), f"expected a refusal; the statuses are {statuses}")
require_condition(cluster.wait_for_steps(50, 70), "the job did not start")
cluster.power_off_host(1)
time.sleep(1)
if cluster.wait_for_steps(20, 60):
    exit_with_verdict(0, "the job survived the crash")
exit_with_verdict(1, f"one crash stopped the job (exit statuses: {cluster.get_exit_statuses()})")
