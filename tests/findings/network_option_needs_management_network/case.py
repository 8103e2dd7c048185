"""Four hosts run a job with --network ib0. Host 3 loses eth0, the management network, on which the
job has no traffic. Host 0 then loses power. In the control, eth0 stays up.
"""
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, run_shell
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2, 3],
    ["--network", "ib0", "--", WORK_DIRECTORY + "/worker", 10**9, 20000, 1 << 20],
)
run_shell("ip link add bridge1 type bridge && ip link set bridge1 up")
for host in range(4):
    run_shell(
        f"ip link add port{host} type veth peer name ib0 netns {cluster.host_pids[host]} && ip link"
        f" set port{host} master bridge1 up"
    )
    cluster.run_on_host(host, f"ip addr add 10.88.0.{host + 1}/24 dev ib0 && ip link set ib0 up")
cluster.start_nodes()
if not cluster.wait_for_steps(100, 40):
    exit_with_verdict(2, "the job did not start")
if not IS_CONTROL:
    run_shell(f"ip link set {cluster.holders[3].link_name} down")
if (
    not cluster.wait_for_steps(150, 30)
    or cluster.get_status(1).get("replication", {}).get("state") != "healthy"
):
    exit_with_verdict(2, "the job is not healthy before the crash")
run_shell("ip link set port0 down")
cluster.power_off_host(0)
time.sleep(1)
has_progress = cluster.wait_for_steps(20, 35)
print(
    "\n".join(
        f"node {node}: {line[:200]}" for node, line in cluster.lines if line.startswith("tidemark")
    )
)
if not has_progress:
    exit_with_verdict(
        1, "the job did not recover from one crash, although ib0 connects all survivors"
    )
exit_with_verdict(0, "the job continued")
