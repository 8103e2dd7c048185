"""Six hosts in three racks. Hosts 0 and 2 lose power, one after the other, which leaves one host
in rack 0, one in rack 1 and two in rack 2. After 15 s, rack 2 loses power.

The control starts a job on only those four hosts, and rack 2 loses power too.
"""
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster, get_address

RACKS = [0, 1, 2, 2] if IS_CONTROL else [0, 0, 1, 1, 2, 2]
cluster = Cluster(
    WORK_DIRECTORY,
    list(range(len(RACKS))),
    ["--workers", 6, "--unavailable-timeout", 20, "--", "./worker", 10**9, 50000, 1 << 18],
    is_echoing=True,
)
host_list = ",".join(f"{get_address(host)} domain=rack{rack}" for host, rack in enumerate(RACKS))
for node in range(len(RACKS)):
    command = cluster.get_node_command(node, has_run_directory=True)
    command[command.index("--hosts") + 1] = host_list
    cluster.start_node(node, command)
require_condition(cluster.wait_for_steps(100, 50), "the job did not start")
for host in [] if IS_CONTROL else [0, 2]:
    first_index = len(cluster.lines)
    cluster.power_off_host(host)
    require_condition(
        cluster.wait_for_output("all shard copies are complete", 45, first_index)
        and cluster.wait_for_steps(20, 20),
        f"the job did not recover from the loss of host {host}",
    )
time.sleep(15)
require_condition(cluster.wait_for_steps(5, 10), "the job stalled")
print(cluster.get_status(1, is_json=False))
for host in [host for host, rack in enumerate(RACKS) if rack == 2]:
    cluster.power_off_host(host)
time.sleep(1)
if cluster.wait_for_steps(20, 50):
    exit_with_verdict(0, "the job survived the loss of rack 2")
exit_with_verdict(
    1, f"the loss of one of three racks stopped the job: {cluster.get_exit_statuses()}"
)
