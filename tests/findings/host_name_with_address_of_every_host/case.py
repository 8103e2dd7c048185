"""Each host's name resolves to its own address and to 172.17.0.1, which docker0 has on every host.
In the control, the names have only the first."""
import subprocess

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict
from hosts import Cluster, get_address

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2],
    ["--start-timeout", 20, "--", WORK_DIRECTORY + "/worker", 10**9, 20000, 1 << 20],
)
with open(WORK_DIRECTORY + "/hosts", "w") as file:
    for host in range(3):
        file.write(
            f"{get_address(host)} host{host}\n" + ("" if IS_CONTROL else f"172.17.0.1 host{host}\n")
        )
with open(WORK_DIRECTORY + "/host.conf", "w") as file:
    file.write("multi on\n")
for host in range(3):
    cluster.run_on_host(
        host,
        (
            "ip link add docker0 type bridge && ip addr add 172.17.0.1/16 dev docker0 && ip link"
            " set docker0 up"
        ),
    )
    for name in ("hosts", "host.conf"):
        subprocess.run(
            cluster.get_host_command(host) + ["mount", "--bind", name, "/etc/" + name], check=True
        )
    command = cluster.get_node_command(host)
    command[command.index("--hosts") + 1] = "host0,host1,host2"
    cluster.start_node(host, command)
has_progress = cluster.wait_for_steps(20, 45)
print(
    "\n".join(
        f"node {node}: {line[:260]}" for node, line in cluster.lines if line.startswith("tidemark")
    )
)
if not has_progress:
    exit_with_verdict(
        1, "the job did not start, although each name has an address on which its node answers"
    )
exit_with_verdict(0, "the job runs")
