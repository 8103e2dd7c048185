"""24 nodes run on three hosts, each of which sends 3 Mbit/s. The packets of more than 1,000 bytes
from host 0 to host 1 are lost. The control has no rate limit.
"""
from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster

cluster = Cluster(WORK_DIRECTORY, sorted([0, 1, 2] * 8), ["--", "./worker", 10**9, 50000, 10**6])
cluster.start_nodes()
require_condition(cluster.wait_for_steps(20, 60), "the job did not start")
if not IS_CONTROL:
    for host in range(3):
        cluster.run_on_host(
            host, "tc qdisc add dev eth0 root tbf rate 3mbit burst 16k latency 200ms"
        )
cluster.drop_packets([(0, 1)], "meta length > 1000 drop")
if not cluster.wait_for_output("evicted node", 60):
    require_condition(cluster.wait_for_output("cannot reach most", 1), "no link has stalled")
    exit_with_verdict(1, "the nodes cannot reach each other, and none was evicted in 60 s")
exit_with_verdict(0, "a node was evicted")
