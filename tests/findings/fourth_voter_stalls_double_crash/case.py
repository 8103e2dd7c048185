"""Hosts 2 and 3 of a job with --replicas 3 and its own etcd crash at once, and stay away. The job
has four hosts, and five in the control.
"""
import signal
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    list(range(5 if IS_CONTROL else 4)),
    ["--replicas", 3, "--", "./worker", 10**9, 50000, 1 << 20],
)
cluster.start_nodes()
require_condition(cluster.wait_for_steps(60, 40), "the job did not start")
for node in (2, 3):
    cluster.signal_node(node, signal.SIGKILL)
time.sleep(1)
if not cluster.wait_for_steps(10, 25):
    exit_with_verdict(1, "the two remaining hosts have made no step for 25 s")
exit_with_verdict(0, "the job continues on the remaining hosts")
