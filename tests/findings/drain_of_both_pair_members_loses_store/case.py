"""Two hosts with two nodes each. The first node of each host gets its drain signal. Later a
worker is killed. The control drains the second node of each host.
"""
import signal
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, read_text, require_condition
from hosts import Cluster, list_descendants, send_signal

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 0, 1, 1],
    [
        "--drain-signal",
        "USR2",
        "--unavailable-timeout",
        20,
        "--",
        "./worker",
        10**9,
        50000,
        1 << 18,
    ],
    is_echoing=True,
)
drained_nodes, remaining_node = ([1, 3], 0) if IS_CONTROL else ([0, 2], 1)
cluster.start_nodes()
require_condition(cluster.wait_for_steps(50, 50), "the job did not start")
for node in drained_nodes:
    send_signal([list_descendants(cluster.processes[node].pid)[0]], signal.SIGUSR2)
require_condition(cluster.wait_for_output("has been drained|is refused", 40), "no drain")
time.sleep(10)
require_condition(cluster.wait_for_steps(5, 10), "the job stalled")
cluster.write_log("### kill a worker")
pids = list_descendants(cluster.processes[remaining_node].pid)
send_signal(
    [pid for pid in pids if read_text(f"/proc/{pid}/comm") == "worker\n"][:1], signal.SIGKILL
)
time.sleep(1)
if cluster.wait_for_steps(20, 45):
    exit_with_verdict(0, "the job survived the kill of a worker")
exit_with_verdict(
    1, f"after the drain, one killed worker ended the job: {cluster.get_exit_statuses()}"
)
