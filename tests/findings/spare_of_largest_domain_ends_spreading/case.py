"""Seven hosts in racks of 3, 2 and 2. Four work, and each rack has one spare. A working host of
rack 1 loses power. After 15 s, rack 0 loses power. The control lists the spares in another order.
"""
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster, get_address

RACKS = [0, 0, 1, 2] + ([1, 2, 0] if IS_CONTROL else [0, 1, 2])
cluster = Cluster(
    WORK_DIRECTORY,
    list(range(len(RACKS))),
    ["--spares", 3, "--unavailable-timeout", 25, "--", "./worker", 10**9, 100000, 1 << 18],
    is_echoing=True,
)
host_list = ",".join(f"{get_address(host)} domain=rack{rack}" for host, rack in enumerate(RACKS))
for node in range(len(RACKS)):
    command = cluster.get_node_command(node, has_run_directory=True)
    command[command.index("--hosts") + 1] = host_list
    cluster.start_node(node, command)
require_condition(cluster.wait_for_steps(60, 50), "the job did not start")
cluster.power_off_host(2)
require_condition(cluster.wait_for_output("all shard copies are complete", 45), "no recovery")
time.sleep(15)
require_condition(cluster.wait_for_steps(5, 10), "the job stalled")
print(cluster.get_status(0, is_json=False))
for host in [host for host, rack in enumerate(RACKS) if rack == 0]:
    cluster.power_off_host(host)
time.sleep(1)
if cluster.wait_for_steps(20, 50):
    exit_with_verdict(0, "the job survived the loss of rack 0")
exit_with_verdict(
    1, f"the loss of one of three racks stopped the job: {cluster.get_exit_statuses()}"
)
