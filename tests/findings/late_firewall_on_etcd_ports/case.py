"""Three hosts with the default store. After the start, the firewall of host 2 blocks its etcd
ports. Host 1 then loses power. The control has no firewall.
"""
from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2],
    ["--unavailable-timeout", 10, "--", "./worker", 10**9, 40000, 1 << 18],
    is_echoing=True,
)
cluster.start_nodes()
require_condition(cluster.wait_for_steps(20, 40), "the job did not start")
if not IS_CONTROL:
    cluster.block_etcd_ports(2)
cluster.power_off_host(1)
cluster.wait_for_output("all shard copies are complete|unavailable for", 40)
if cluster.wait_for_output("all shard copies are complete", 0):
    exit_with_verdict(0, "the job survived the crash")
exit_with_verdict(1, "one crash stopped the job")
