"""Three hosts with the default store. The firewall of host 2 admits the node's port, but not those
of etcd. `doctor` runs first, then a job, in which host 1 loses power. The control has no firewall.
"""
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2],
    ["--unavailable-timeout", 20, "--", "./worker", 10**9, 40000, 1 << 18],
    is_echoing=True,
)
if not IS_CONTROL:
    cluster.block_etcd_ports(2)
for node in range(3):
    executable, _, *options = cluster.get_node_command(node)
    cluster.start_node(node, [executable, "doctor", *options[: options.index("--")]])
require_condition(cluster.wait_for_exit(60), "doctor did not exit")
has_doctor_passed = not any(cluster.get_exit_statuses().values())

first_index = len(cluster.lines)
cluster.start_nodes()
if not cluster.wait_for_steps(50, 70):
    require_condition(not IS_CONTROL and not has_doctor_passed, "the job did not start")
    exit_with_verdict(0, "doctor and the job have refused the hosts")
has_warned = cluster.wait_for_output("membership store|etcd", 25, first_index)
print(cluster.get_status(0, is_json=False))
if has_warned and not has_doctor_passed:
    exit_with_verdict(0, "doctor has failed, and the job has warned")
cluster.power_off_host(1)
time.sleep(1)
if cluster.wait_for_steps(20, 40):
    exit_with_verdict(0, "the job survived the crash")
exit_with_verdict(1, f"one crash ended the job ({has_doctor_passed=}, {has_warned=})")
