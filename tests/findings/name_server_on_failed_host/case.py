"""Four hosts are listed by name. Host 0, the head node, also runs their DNS server, and loses
power. After the recovery, host 1 does too, which needs a replaced etcd member. In the
control, the DNS server runs on host 2.
"""
import os
import subprocess
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict
from hosts import Cluster, get_address

server_host = 2 if IS_CONTROL else 0
cluster = Cluster(
    WORK_DIRECTORY, [0, 1, 2, 3], ["--", WORK_DIRECTORY + "/worker", 10**9, 20000, 1 << 20]
)
with open(WORK_DIRECTORY + "/resolv.conf", "w") as file:
    file.write(f"nameserver {get_address(server_host)}\n")
for host in range(4):
    subprocess.run(
        cluster.get_host_command(host) + ["mount", "--bind", "resolv.conf", "/etc/resolv.conf"],
        check=True,
    )
server_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "name_server.py")
server = subprocess.Popen(
    cluster.get_host_command(server_host) + ["python3", server_path], stdout=subprocess.PIPE
)
server.stdout.readline()
for node in range(4):
    command = cluster.get_node_command(node, has_run_directory=True)
    command[command.index("--hosts") + 1] = "host0,host1,host2,host3"
    cluster.start_node(node, command)
if not cluster.wait_for_steps(100, 40):
    exit_with_verdict(2, "the job did not start")
cluster.power_off_host(0)
time.sleep(1)
recovery_timeout = float(os.environ.get("RECOVERY_TIMEOUT", 40))
has_progress = cluster.wait_for_steps(20, recovery_timeout)
has_second_recovery = False
if has_progress:
    time.sleep(30)
    cluster.power_off_host(1)
    time.sleep(1)
    has_second_recovery = cluster.wait_for_steps(20, recovery_timeout)
print(
    "\n".join(
        f"node {node}: {line[:200]}" for node, line in cluster.lines if line.startswith("tidemark")
    )
)
if not has_progress:
    exit_with_verdict(1, "the job did not recover from the crash of one of four hosts")
if not has_second_recovery:
    exit_with_verdict(1, "the job did not recover from a second crash")
exit_with_verdict(0, "the job continued")
