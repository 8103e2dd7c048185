"""A job on three hosts with its own etcd ends while host 2 is paused, and receives no packets:
with status 0 after that node's eviction, or by SIGINT before it. Host 2 continues, and each host
runs the same line again as soon as its node has exited. In the control, node 2 is killed instead.
"""
import signal
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    require_condition,
    send_signal,
    wait_until,
    write_text,
)

for scenario, first_status in (("evicted", 0), ("interrupted", 130)):
    job = Job(scenario)
    options = ["--start-timeout", 30, "--failure-timeout", 2 if scenario == "evicted" else 30]
    job.define_nodes(job.create_network(3), options, [PROGRAM], scenario == "evicted")
    for host in (0, 1):
        # By default the kernel repeats an exited node's last messages during a pause of 100 s.
        job.run_on_host(host, "echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries")
    job.start_nodes()
    job.wait_for_line("step 50")
    send_signal(-job.get_node_pid(2), signal.SIGSTOP)
    job.run_on_host(2, "nft 'add table ip pause; add chain ip pause input"
                    " { type filter hook input priority 0; policy drop; }'")
    if scenario == "evicted":
        job.wait_for_line("evicted node 2")
    else:
        send_signal(job.get_node_pid(0), signal.SIGINT)
    write_text(job.get_path("continue"))
    require_condition(
        wait_until(lambda: all(job.processes[node].poll() == first_status for node in (0, 1)), 40),
        f"{scenario}: the first run did not end with status {first_status}",
    )
    time.sleep(5)
    job.run_on_host(2, "nft delete table ip pause")
    send_signal(-job.get_node_pid(2), signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    job.start_node(0)
    job.start_node(1)
    wait_until(lambda: job.processes[2].poll() is not None, 20)
    paused_status = job.processes[2].poll()
    if paused_status is not None:
        job.start_node(2)
    wait_until(lambda: all(job.processes[node].poll() is not None for node in (0, 1)), 45)
    job.wait_for_exit(10)
    statuses = [process.poll() for process in job.processes.values()]
    job.print_messages()
    job.stop_job()
    print(f"{scenario}: the paused node has status {paused_status}")
    if statuses != [0, 0, 0]:
        exit_with_verdict(1, f"{scenario}: the second run has the statuses {statuses}")
exit_with_verdict(0, "both second runs succeeded")
