"""Five hosts use jumbo frames. Host 0 stops receiving packets of more than 1,500 bytes, as behind
a switch port that has lost its MTU setting. In the control, host 0 receives no packets at all.
"""
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, run_shell
from hosts import Cluster

HOST_COUNT = 5
cluster = Cluster(
    WORK_DIRECTORY,
    list(range(HOST_COUNT)),
    ["--workers", 10, "--", WORK_DIRECTORY + "/worker", 10**9, 20000, 1 << 20],
)
for host in range(HOST_COUNT):
    cluster.run_on_host(host, "ip link set eth0 mtu 9000")
    run_shell(f"ip link set {cluster.holders[host].link_name} mtu 9000")
cluster.start_nodes()
if not cluster.wait_for_steps(20, 40):
    exit_with_verdict(2, "the job did not start")
cluster.drop_packets(
    [(other, 0) for other in range(1, HOST_COUNT)],
    "drop" if IS_CONTROL else "meta length > 1500 drop",
)
time.sleep(1)
has_progress = cluster.wait_for_steps(20, 100)
print(
    "\n".join(
        f"node {node}: {line[:200]}" for node, line in cluster.lines if line.startswith("tidemark")
    )
)
if not has_progress:
    exit_with_verdict(1, "with four healthy hosts, the job did not complete 20 steps in 100 s")
exit_with_verdict(0, "the job continued")
