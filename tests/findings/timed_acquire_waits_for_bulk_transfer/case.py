"""A timed acquire follows writes whose diffs need two minutes on the link to the rank's backup. The
control has a fast link.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, wait_until, write_text

job = Job("job")
hosts = job.create_network(4)
job.define_nodes(hosts, ["--failure-timeout", 60], [PROGRAM])
job.start_nodes()
job.wait_for_line("ready")
rate = "10gbit" if IS_CONTROL else "1mbit"
job.run_on_host(0, "tc qdisc add dev eth0 root handle 1: htb && "
                f"tc class add dev eth0 parent 1: classid 1:1 htb rate {rate} quantum 1514 && "
                f"tc filter add dev eth0 parent 1: protocol ip u32 match ip dst {hosts[1]} "
                "flowid 1:1")
write_text(job.get_path("write"))
has_timed_out = wait_until(lambda: job.find_line("^timed out"), 40)
job.run_on_host(0, "tc qdisc delete dev eth0 root")
status = job.wait_for_exit()
job.print_messages(4)
exit_with_verdict(int(status != 0 or not has_timed_out),
                  f"status {status}, timed out during the transfer: {has_timed_out}")
