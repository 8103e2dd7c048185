"""Six hosts, one of them a spare, with --replicas 3. Node 1 crashes while ranks 1 to 4 wait at a
barrier for a serial phase of rank 0. It is restarted, and 40 s later two other nodes crash at
once.

In the control, ranks 1 to 4 keep committing.
"""
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    list(range(6)),
    [
        "--spares",
        1,
        "--replicas",
        3,
        "--",
        WORK_DIRECTORY + "/worker",
        WORK_DIRECTORY + "/stop",
        int(IS_CONTROL),
    ],
)
cluster.start_nodes()
if not cluster.wait_for_steps(20, 40):
    exit_with_verdict(2, "the job did not start")
cluster.kill_node(1)
if not cluster.wait_for_steps(20, 30):
    exit_with_verdict(2, "the job did not survive the first crash")
cluster.start_node(1)
time.sleep(40)
status = cluster.get_status(0)
print(cluster.get_status(0, is_json=False))
if not status:
    exit_with_verdict(2, "tidemark status did not answer")
cluster.kill_node(2)
cluster.kill_node(3)
cluster.wait_for_steps(20, 30)
open(WORK_DIRECTORY + "/stop", "w").close()
cluster.wait_for_exit(20)
print("\n".join(f"node {node}: {line}" for node, line in cluster.lines))
problems = []
if status["replication"]["min_copy_count"] < 3:
    problems.append("40 s after the first crash, shards of 4 KiB still had only 2 of 3 copies")
if status["nodes"][1]["state"] != "member":
    problems.append("the restarted node was not admitted within 40 s")
if set(cluster.get_exit_statuses().values()) != {0}:
    problems.append(f"the loss of two machines ended the job with {cluster.get_exit_statuses()}")
exit_with_verdict(
    int(bool(problems)),
    "; ".join(problems) or "the job regained 3 copies and survived two crashes at once",
)
