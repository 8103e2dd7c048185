"""Three hosts are listed as [2001:0db8::1], ... The control writes [2001:db8::1], ..."""

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict
from hosts import Cluster

prefix = "2001:db8::" if IS_CONTROL else "2001:0db8::"
cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2],
    ["--start-timeout", 20, "--", WORK_DIRECTORY + "/worker", 10**9, 20000, 1 << 20],
)
for host in range(3):
    cluster.run_on_host(host, f"ip addr add {prefix}{host + 1}/64 dev eth0 nodad")
for node in range(3):
    command = cluster.get_node_command(node)
    command[command.index("--hosts") + 1] = ",".join(f"[{prefix}{host + 1}]" for host in range(3))
    cluster.start_node(node, command)
has_progress = cluster.wait_for_steps(20, 45)
print(
    "\n".join(
        f"node {node}: {line[:260]}" for node, line in cluster.lines if line.startswith("tidemark")
    )
)
if not has_progress:
    exit_with_verdict(1, "the job did not start")
exit_with_verdict(0, "the job runs")
