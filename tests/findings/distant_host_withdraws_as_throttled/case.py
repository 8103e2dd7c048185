"""Five hosts in three failure domains. The round trip to the host of the third domain takes 160 ms,
and no link has a rate limit. That host must stay. In the control, the round trip takes 2 ms.
"""
import struct
import subprocess

from harness import IS_CONTROL, PROGRAM, WORK_DIRECTORY, exit_with_verdict, require_condition
from hosts import Cluster, get_address, run_shell

DOMAINS = "aabbc"
HOSTS = range(len(DOMAINS))
DISTANT_HOST = 4
DELAY_MICROSECONDS = 1000 if IS_CONTROL else 80000
# A withdrawal begins after about 15 steps.
STEP_COUNT = 30

cluster = Cluster(
    WORK_DIRECTORY,
    list(HOSTS),
    ["--common-directory", WORK_DIRECTORY, "--unavailable-timeout", 20, "--",
     PROGRAM, 1 << 20, 10**9, 1],
    is_echoing=True,
)
with open("links", "wb") as file:
    for source in range(16):
        for destination in range(16):
            delay = DELAY_MICROSECONDS if DISTANT_HOST in (source, destination) else 0
            file.write(struct.pack("III", delay, 0, 0))
switch = subprocess.Popen(["./delay_switch", str(len(HOSTS)), "links"], stdout=subprocess.PIPE)
require_condition(switch.stdout.readline(), "no TUN devices")
for host in HOSTS:
    run_shell(f"ip link set link{host} netns {cluster.host_pids[host]}")
    cluster.run_on_host(
        host,
        f"ip link set eth0 down && ip address flush dev eth0"
        f" && ip address add {get_address(host)}/24 dev link{host}"
        f" && ip link set link{host} txqueuelen 5000 up",
    )
for host in HOSTS:
    command = cluster.get_node_command(host, has_run_directory=True)
    command[3] = ",".join(f"{get_address(index)} domain={DOMAINS[index]}" for index in HOSTS)
    cluster.start_node(host, command)
require_condition(cluster.wait_for_steps(3, 60), "the job did not start")
for _ in range(STEP_COUNT):
    require_condition(cluster.wait_for_steps(1, 30), "the job stalled")
    if cluster.wait_for_output("its link carries only", 0):
        exit_with_verdict(1, "a healthy host withdraws because of its latency")
exit_with_verdict(0, "the distant host has stayed")
