"""Four hosts rewrite a grid. The link of host 1 falls to 10 Mbit/s in both directions, so its node
must withdraw, and join again when the link has recovered. In the control, all links fall to that
rate, and no node may leave.
"""
from harness import IS_CONTROL, PROGRAM, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster, run_shell

LIMIT = "root tbf rate 10mbit burst 32k latency 100ms"
cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2, 3],
    ["--replication", "diffs", "--common-directory", WORK_DIRECTORY, "--",
     PROGRAM, 4 << 20, 10**9, 0],
    is_echoing=True,
)
cluster.start_nodes()
require_condition(cluster.wait_for_steps(5, 60), "the job did not start")
for host in range(4) if IS_CONTROL else [1]:
    cluster.run_on_host(host, f"tc qdisc add dev eth0 {LIMIT}")
    run_shell(f"tc qdisc add dev {cluster.holders[host].link_name} {LIMIT}")
cluster.wait_for_output("epoch", 60)
if IS_CONTROL:
    exit_with_verdict(int(bool(cluster.wait_for_output("epoch", 0))), "the network is slow")
if not cluster.wait_for_output("moving the shards of node 1 .its link", 0):
    exit_with_verdict(1, "node 1 did not begin to withdraw")
if not cluster.wait_for_output("node 1 stays out until its link is fast", 90):
    exit_with_verdict(1, "node 1 did not withdraw")
if cluster.wait_for_output("joined|evicted", 10):
    exit_with_verdict(1, "the members changed while the link was slow")
cluster.run_on_host(1, "tc qdisc delete dev eth0 root")
run_shell(f"tc qdisc delete dev {cluster.holders[1].link_name} root")
if not cluster.wait_for_output("node 1 joined", 30):
    exit_with_verdict(1, "node 1 did not join again")
exit_with_verdict(0, "node 1 has withdrawn, and has joined again")
