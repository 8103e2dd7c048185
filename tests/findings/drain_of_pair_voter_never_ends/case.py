"""Three hosts with two nodes each. Host 2 is drained, which leaves two etcd voters. Then node 0,
which runs the voter of host 0, is drained. The control drains its sibling, node 1.
"""
import subprocess

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import TIDEMARK, Cluster, get_address

cluster = Cluster(
    WORK_DIRECTORY, [0, 0, 1, 1, 2, 2], ["--", "./worker", 10**9, 50000, 1 << 18], is_echoing=True
)
command = [TIDEMARK, "drain", "--run-directory", "run"]
cluster.start_nodes()
require_condition(cluster.wait_for_steps(20, 50), "the job did not start")
require_condition(
    subprocess.run(command + [get_address(2)]).returncode == 0, "the first drain failed"
)
cluster.power_off_host(2)
try:
    result = subprocess.run(command + ["--node-index", "1" if IS_CONTROL else "0"], timeout=50)
except subprocess.TimeoutExpired:
    exit_with_verdict(1, "the drain was neither complete nor refused after 50 s")
require_condition(cluster.wait_for_steps(5, 20), "the job stalled")
exit_with_verdict(0, f"the drain ended with status {result.returncode}")
