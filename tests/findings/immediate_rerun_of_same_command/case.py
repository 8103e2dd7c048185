"""Each of four hosts runs the same `tidemark node` line in a shell loop. No fault is injected.

The control waits 3 s between two runs."""
import re
import shlex

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, wait_until
from hosts import Cluster

HOST_COUNT = 4
# The start timeout only shortens the wait for the failure. The spare has no memory to release, so
# it exits first.
cluster = Cluster(
    WORK_DIRECTORY,
    list(range(HOST_COUNT)),
    ["--start-timeout", 15, "--spares", 1, "--", WORK_DIRECTORY + "/worker", 1, 0, 384 << 20],
)
for node in range(HOST_COUNT):
    line = shlex.join(cluster.get_node_command(node))
    delay = "sleep 3;" if IS_CONTROL else ""
    cluster.start_node(
        node,
        [
            "bash",
            "-c",
            f'for run in $(seq 1000); do {line}; echo "run $run: status $?"; {delay} done',
        ],
    )


def list_statuses():
    matches = (
        re.fullmatch(r"run \d+: status (\d+)", line) for node, line in cluster.lines if node == 0
    )
    return [int(match[1]) for match in matches if match]


wait_until(lambda: any(list_statuses()), 100, 0.2)
if any(list_statuses()):
    run_count = len(list_statuses())
    wait_until(lambda: len(list_statuses()) >= run_count + 2, 50, 0.2)
    print(
        next((line for _, line in cluster.lines if "could not start" in line), cluster.lines[-8:])
    )
    exit_with_verdict(
        1, f"a job without faults failed; the statuses of node 0 were {list_statuses()}"
    )
if len(list_statuses()) < 5:
    exit_with_verdict(2, f"only {len(list_statuses())} runs finished")
exit_with_verdict(0, f"{len(list_statuses())} consecutive runs exited with 0")
