"""As stale_voter_restores_no_quorum, but host 0 accepts its connections through a TCP proxy, as a
container with published ports does. The proxy restarts during the partition, which closes the
connections of nodes that still run. In the control, it keeps running.
"""
import json
import os
import subprocess
import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, run_shell, wait_until


def start_proxy():
    script_path = os.path.join(os.path.dirname(__file__), "proxy.py")
    command = ["nsenter", "-t", str(job.namespace_pids[0]), "-n", "python3", script_path, "999"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    process.stdout.readline()
    return process


job = Job("job")
job.define_nodes(job.create_network(4), ["--replicas", 3], [PROGRAM])
proxy = start_proxy()
job.run_on_host(
    0,
    "nft 'add table ip nat; add chain ip nat input { type nat hook prerouting priority -100; };"
    " add rule ip nat input ip protocol tcp redirect to 999'",
)
job.start_nodes()
job.wait_for_line("step 100")
for host in (0, 3):
    job.disconnect_host(host)
job.wait_for_line(f"step {len(job.lines) * 10 + 50}")
if not IS_CONTROL:
    proxy.kill()
    proxy.wait()
    proxy = start_proxy()
job.kill_nodes(1, 2)
bridge = json.loads(subprocess.check_output(["ip", "-json", "link", "show", "type", "bridge"]))[0]
for host in (0, 3):
    run_shell(f"ip link set veth{job.namespace_pids[host]} master {bridge['ifname']}")
time.sleep(2)
line_count = len(job.lines)
for node in (1, 2):
    job.start_node(node)
has_continued = wait_until(lambda: len(job.lines) > line_count + 1, 25)
job.print_messages()
exit_with_verdict(
    int(has_continued),
    f"the lines after {job.lines[line_count - 1]!r} are {job.lines[line_count:line_count + 2]}",
)
