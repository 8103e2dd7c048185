"""A fetch starves on a slow link, and delays the cancellation of another rank's timed acquire. That
rank then gets the lock, and waits for a condition. The control has a fast link.
"""

import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, wait_until, write_text

SLOW_HOSTS = () if IS_CONTROL else (0, 1, 4)


def has_output_stalled(job):
    line_count = len(job.lines)
    time.sleep(0.15)
    return len(job.lines) == line_count


for attempt in range(4):
    job = Job(f"job-{attempt}")
    hosts = job.create_network(5)
    job.define_nodes(hosts, ["--workers", 15, "--failure-timeout", 60], [PROGRAM])
    job.start_nodes()
    job.wait_for_line("ready")
    # The first checkpoints must not fill the slow links.
    time.sleep(2)
    for host in SLOW_HOSTS:
        # Only packets of 1,024 bytes or more are limited.
        job.run_on_host(host, "tc qdisc add dev eth0 root handle 1: htb && "
                        "tc class add dev eth0 parent 1: classid 1:1 htb rate 250kbit quantum 1514")
        for bit in range(10, 16):
            job.run_on_host(host, "tc filter add dev eth0 parent 1: protocol ip u32 match ip dst "
                            f"{hosts[3]} match u16 {1 << bit:#x} {1 << bit:#x} at 2 flowid 1:1")
    write_text(job.get_path("read"))
    wait_until(lambda: job.find_line("^read 0") or has_output_stalled(job), 10)
    write_text(job.get_path("release"))
    wait_until(lambda: job.find_line("^waiting"), 5)
    for host in SLOW_HOSTS:
        job.run_on_host(host, "tc qdisc del dev eth0 root")
    job.wait_for_line("^read 0")
    time.sleep(1)
    write_text(job.get_path("stop"))
    status = job.wait_for_exit()
    job.print_messages(4)
    if job.find_line("^timed out"):
        exit_with_verdict(1, "a condition wait with TDM_NO_TIMEOUT returned TDM_TIMED_OUT")
    if status != 0:
        exit_with_verdict(2, f"status {status}")
exit_with_verdict(0, "each wait ended with its signal")
