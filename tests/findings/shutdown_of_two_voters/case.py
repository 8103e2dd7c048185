"""Two hosts shut down at once in a job with --replicas 3 and its own etcd on four hosts. The
control has five hosts.
"""
import shutil
import signal
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    list_descendants,
    list_processes,
    require_condition,
    wait_until,
    write_text,
)

require_condition(shutil.which("etcd"), "etcd is not in PATH")
job = Job("job")
job.define_nodes(
    job.create_network(5 if IS_CONTROL else 4),
    ["--replicas", 3, "--unavailable-timeout", 40],
    [PROGRAM],
)
job.start_nodes()
job.wait_for_line("step 100")
etcd_parent_pids = {parent_pid for _, parent_pid, name in list_processes() if name == "etcd"}
voters = [
    node
    for node in job.node_commands
    if etcd_parent_pids & {job.get_node_pid(node), *list_descendants(job.get_node_pid(node))}
]
require_condition(len(voters) >= 3, f"etcd runs only on the nodes {voters}")
for node in voters[1:3]:
    job.processes[node].send_signal(signal.SIGTERM)
for node in voters[1:3]:
    job.processes[node].wait(30)
time.sleep(5)
for node in voters[1:3]:
    job.start_node(node)
time.sleep(10)
write_text(job.get_path("continue"))
wait_until(lambda: job.processes[voters[0]].poll() is not None, 90)
status = job.processes[voters[0]].poll()
job.print_messages()
exit_with_verdict(
    int(status != 0),
    f"the nodes {voters[1:3]} exited and returned after 5 s; node {voters[0]} has status {status}",
)
