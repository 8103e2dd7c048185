"""Three hosts with four nodes each. For 1.5 s, which is less than the failure timeout, a firewall
answers all packets between host 1 and the other hosts with TCP resets. No process is killed.
The control drops the packets.
"""
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, wait_until
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    [0] * 4 + [1] * 4 + [2] * 4,
    ["--workers", 24, "--", WORK_DIRECTORY + "/worker", 10**9, 10000, 1 << 20],
)


def is_healthy():
    status = cluster.get_status(0)
    return status.get("replication", {}).get("state") == "healthy" and all(
        node["state"] == "member" for node in status["nodes"]
    )


cluster.start_nodes()
if not cluster.wait_for_steps(20, 50):
    exit_with_verdict(2, "the job did not start")
deadline, round_count = time.monotonic() + 95, 0
while time.monotonic() < deadline:
    round_count += 1
    cluster.isolate_host(1, "drop" if IS_CONTROL else "meta l4proto tcp reject with tcp reset")
    time.sleep(1.5)
    cluster.drop_packets([])
    time.sleep(4)
    has_progress = cluster.wait_for_steps(5, 20)
    if cluster.get_exit_statuses() or not has_progress:
        cluster.wait_for_exit(8)
        print("\n".join(f"node {node}: {line}" for node, line in cluster.lines[-24:]))
        exit_with_verdict(
            1,
            (
                f"partition {round_count} stopped the job or some of its nodes; exit statuses:"
                f" {cluster.get_exit_statuses()}"
            ),
        )
    wait_until(is_healthy, 20, 0.5)
exit_with_verdict(0, f"the job survived {round_count} partitions")
