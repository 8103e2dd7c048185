"""Two hosts with two nodes each. Node 0, which runs the etcd member of host 0, is drained. When
that member has ended, node 2, which runs the other member, crashes and is restarted. The
control kills node 2 after node 0 has exited.
"""
import os
import signal

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, read_text, require_condition
from harness import wait_until
from hosts import Cluster, list_descendants, send_signal

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 0, 1, 1],
    ["--drain-signal", "USR2", "--unavailable-timeout", 15, "--common-directory", WORK_DIRECTORY,
     "--", "./worker", 10**9, 50000, 1 << 18],
    is_echoing=True,
)


def list_member_pids(node):
    pids = list_descendants(cluster.processes[node].pid)
    return [pid for pid in pids if read_text(f"/proc/{pid}/comm") == "etcd\n"]


cluster.start_nodes()
require_condition(cluster.wait_for_steps(30, 50), "the job did not start")
member_pids = list_member_pids(0)
require_condition(member_pids and list_member_pids(2), "nodes 0 and 2 do not run the members")
send_signal(list_descendants(cluster.processes[0].pid)[:1], signal.SIGUSR2)
require_condition(
    wait_until(lambda: not os.path.exists(f"/proc/{member_pids[0]}"), 40, 0.002),
    "the member of node 0 did not end",
)
if IS_CONTROL:
    require_condition(cluster.wait_for_output("node 0 has been drained", 40), "no drain")
cluster.kill_node(2)
cluster.start_node(2)
if cluster.wait_for_steps(20, 45):
    exit_with_verdict(0, "the job has survived the crash of node 2")
exit_with_verdict(1, f"one crash during a drain ended the job: {cluster.get_exit_statuses()}")
