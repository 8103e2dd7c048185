"""Four hosts with the default store. The etcd process of host 1 hangs (SIGSTOP), and 45 s later
host 2 crashes.

In the control, the same etcd process is killed instead.
"""
import signal
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict
from hosts import Cluster, list_descendants, send_signal

cluster = Cluster(
    WORK_DIRECTORY, list(range(4)), ["--", WORK_DIRECTORY + "/worker", 10**9, 50000, 1 << 20]
)


def list_etcd_pids(node):
    return [
        pid
        for pid in list_descendants(cluster.processes[node].pid)
        if open(f"/proc/{pid}/comm").read() == "etcd\n"
    ]


cluster.start_nodes()
if not cluster.wait_for_steps(60, 40) or not list_etcd_pids(1) or not list_etcd_pids(2):
    exit_with_verdict(2, "the job did not start with etcd members on hosts 1 and 2")
send_signal(list_etcd_pids(1), signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
time.sleep(45)
print(cluster.get_status(0, is_json=False))
cluster.kill_node(2)
time.sleep(1)
has_progress = cluster.wait_for_steps(10, 60)
print(
    "\n".join(
        f"node {node}: {line[:200]}" for node, line in cluster.lines if line.startswith("tidemark")
    )
)
if has_progress:
    exit_with_verdict(0, "the job survived the crash")
exit_with_verdict(
    1,
    (
        "the hung member was not replaced in 45 s, and one crash then stopped the"
        " job for over 60 s"
    ),
)
