"""A job on four hosts fits into --memory-limit, but would not on three. Host 1 is paused for 0.5 s
of each second, 16 times; the failure timeout is 2 s. The control has 2 such pauses, too few for
a withdrawal.
"""
import signal
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    list(range(4)),
    ["--memory-limit", "400M", "--", WORK_DIRECTORY + "/worker", 192 << 20, 40, 0],
)
cluster.start_nodes()
if not cluster.wait_for_steps(5, 50):
    exit_with_verdict(2, f"the job did not start: {cluster.lines[:3]}")
for _ in range(2 if IS_CONTROL else 16):
    cluster.signal_node(1, signal.SIGSTOP)
    time.sleep(0.5)
    cluster.signal_node(1, signal.SIGCONT)
    time.sleep(0.5)
has_exited = cluster.wait_for_exit(90)
print("\n".join(f"node {node}: {line[:240]}" for node, line in cluster.lines))
statuses = cluster.get_exit_statuses()
if any("no answer to node" in line for _, line in cluster.lines):
    exit_with_verdict(2, "a pause outlasted the failure timeout")
if any(statuses.get(node) for node in (0, 2, 3)):
    exit_with_verdict(1, f"pauses of 0.5 s ended the job; exit statuses: {statuses}")
exit_with_verdict(
    0 if has_exited else 2,
    "the pauses only stalled the job" if has_exited else "the job did not finish in time",
)
