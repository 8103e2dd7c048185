"""Four hosts with the default store. On each, the user "nobody" keeps 128 idle tunnels open in the
node's etcd proxy. Host 1 then crashes, and host 2 after the recovery.

In the control, that user keeps 16 tunnels open.
"""
import re
import subprocess
import sys
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict
from hosts import Cluster, list_descendants

HOLD_TUNNELS = """
import encodings.idna, os, select, socket, sys, time
os.setuid(65534)
port, target, count = int(sys.argv[1]), sys.argv[2], int(sys.argv[3])
tunnels = []
while True:
    closed = select.select(tunnels, [], [], 0.01)[0]
    tunnels = [tunnel for tunnel in tunnels if tunnel not in closed]
    while len(tunnels) < count:
        try:
            tunnel = socket.create_connection(("127.0.0.1", port))
            tunnel.sendall(f"CONNECT {target} HTTP/1.1\\r\\n\\r\\n".encode())
            if b" 200 " not in tunnel.recv(100):
                break
        except OSError:
            break
        tunnels.append(tunnel)
"""
cluster = Cluster(
    WORK_DIRECTORY, list(range(4)), ["--", WORK_DIRECTORY + "/worker", 10**9, 50000, 1 << 20]
)
cluster.start_nodes()
if not cluster.wait_for_steps(60, 40):
    exit_with_verdict(2, "the job did not start")
target = re.search(
    r"advertise-client-urls[=\0]https://([^\0]*)",
    "".join(
        open(f"/proc/{pid}/cmdline").read() for pid in list_descendants(cluster.processes[0].pid)
    ),
)
if not target:
    exit_with_verdict(2, "host 0 has no etcd member")
holders = []
for host in range(4):
    listeners = subprocess.check_output(
        cluster.get_host_command(host) + ["ss", "-Hltnp"], text=True
    )
    port = re.search(r'127\.0\.0\.1:(\d+) .*"tidemark"', listeners).group(1)
    holders.append(
        subprocess.Popen(
            cluster.get_host_command(host)
            + [
                sys.executable,
                "-c",
                HOLD_TUNNELS,
                port,
                target.group(1),
                "16" if IS_CONTROL else "128",
            ]
        )
    )
time.sleep(5)
if any(holder.poll() is not None for holder in holders):
    exit_with_verdict(2, "the tunnels could not be opened")
for node in (1, 2):
    cluster.kill_node(node)
    time.sleep(1)
    has_progress = cluster.wait_for_steps(10, 55)
    print(
        f"after the crash of host {node}, the job",
        "continues" if has_progress else "has stopped",
        flush=True,
    )
    if not has_progress:
        print(
            "\n".join(
                f"node {node}: {line[:200]}"
                for node, line in cluster.lines
                if line.startswith("tidemark") and node == 0
            )
        )
        exit_with_verdict(1, "idle connections of a user without the secret stopped the job")
    time.sleep(10)
exit_with_verdict(0, "the job survived both crashes")
