"""Four hosts with --replicas 3 and their own etcd. Hosts 0 and 3 are cut off, and the others
continue alone. Those then crash, the network heals, and they return. Their commits are lost, so the
job must not continue from the older state of hosts 0 and 3. In the control, nothing crashes.
"""
import json
import subprocess
import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, run_shell, wait_until

job = Job("job")
job.define_nodes(job.create_network(4), ["--replicas", 3], [PROGRAM])
job.start_nodes()
job.wait_for_line("step 100")
for host in (0, 3):
    job.disconnect_host(host)
job.wait_for_line(f"step {len(job.lines) * 10 + 50}")
if not IS_CONTROL:
    job.kill_nodes(1, 2)
bridge = json.loads(subprocess.check_output(["ip", "-json", "link", "show", "type", "bridge"]))[0]
for host in (0, 3):
    run_shell(f"ip link set veth{job.namespace_pids[host]} master {bridge['ifname']}")
time.sleep(2)
line_count = len(job.lines)
for node in () if IS_CONTROL else (1, 2):
    job.start_node(node)
has_continued = wait_until(lambda: len(job.lines) > line_count + 1, 25)
job.print_messages()
exit_with_verdict(
    int(has_continued != IS_CONTROL), f"later steps: {job.lines[line_count:line_count + 2]}"
)
