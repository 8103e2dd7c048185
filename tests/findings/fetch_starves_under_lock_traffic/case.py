"""Each reply to a fetch crosses a slow link, while lock grants overtake it with newer write
notices. The control has a fast link.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, wait_until, write_text

job = Job("job")
hosts = job.create_network(7)
job.define_nodes(hosts, ["--workers", 14, "--failure-timeout", 60], [PROGRAM])
job.start_nodes()
job.wait_for_line("ready")
for host in () if IS_CONTROL else (0, 6):
    # No commit needs these two links.
    job.run_on_host(host, "ip link set eth0 gso_max_size 1500 && "
                    "tc qdisc add dev eth0 root handle 1: htb && "
                    "tc class add dev eth0 parent 1: classid 1:1 htb rate 200kbit quantum 1514 && "
                    f"tc filter add dev eth0 parent 1: protocol ip u32 match ip dst {hosts[3]} "
                    "flowid 1:1")
write_text(job.get_path("read"))
has_read = wait_until(lambda: job.find_line("^read 0"), 30)
write_text(job.get_path("stop"))
status = job.wait_for_exit()
job.print_messages(4)
exit_with_verdict(int(status != 0 or not has_read), f"status {status}, read completed: {has_read}")
