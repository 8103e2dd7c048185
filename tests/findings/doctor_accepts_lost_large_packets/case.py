"""`doctor` runs on three hosts with jumbo frames. The packets of more than 1,500 bytes from host 0
to host 1 are lost. The control loses none.
"""
from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition, run_shell
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2],
    ["--start-timeout", 15, "--membership-directory", WORK_DIRECTORY + "/membership"],
    is_echoing=True,
)
for host in range(3):
    cluster.run_on_host(host, "ip link set eth0 mtu 9000")
    run_shell(f"ip link set {cluster.holders[host].link_name} mtu 9000")
if not IS_CONTROL:
    cluster.drop_packets([(0, 1)], "meta length > 1500 drop")
for node in range(3):
    executable, _, *options = cluster.get_node_command(node)
    cluster.start_node(node, [executable, "doctor", *options])
require_condition(cluster.wait_for_exit(80), "doctor did not exit")
statuses = set(cluster.get_exit_statuses().values())
if statuses != {0 if IS_CONTROL else 1}:
    exit_with_verdict(1, f"doctor exited with {statuses}")
if not IS_CONTROL and not cluster.wait_for_output("MTU", 5, 0):
    exit_with_verdict(1, "doctor did not name the MTU")
exit_with_verdict(0, "the result of doctor matches the network")
