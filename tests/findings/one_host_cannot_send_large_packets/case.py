"""Three hosts use jumbo frames. The packets of more than 1,500 bytes that host 0 sends are lost,
while it still receives such packets. In the control, they are lost in both directions.
"""
import os
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition, run_shell
from hosts import Cluster

options = ["--workers", os.environ.get("WORKER_COUNT", 3)]
node_hosts = sorted([0, 1, 2] * int(os.environ.get("NODES_PER_HOST", 1)))
cluster = Cluster(WORK_DIRECTORY, node_hosts, options + ["--", "./worker", 10**9, 50000, 1 << 20])
for host in range(3):
    cluster.run_on_host(host, "ip link set eth0 mtu 9000")
    run_shell(f"ip link set {cluster.holders[host].link_name} mtu 9000")
cluster.start_nodes()
require_condition(cluster.wait_for_steps(60, 40), "the job did not start")
links = [(0, 1), (0, 2)] + ([(1, 0), (2, 0)] if IS_CONTROL else [])
cluster.drop_packets(links, "meta length > 1500 drop")
time.sleep(1)
has_progress = cluster.wait_for_steps(20, 70)
for node, line in dict.fromkeys((node, line[:160]) for node, line in cluster.lines):
    print(f"node {node}: {line}")
if not has_progress:
    exit_with_verdict(1, "with two healthy hosts, the job did not complete 20 steps in 70 s")
exit_with_verdict(0, "the job continued")
