"""A stand-in for ssh fails for the hosts named down-*, and hangs for the others. The launcher must
give up after --start-timeout, and name the hung host. In the control, all logins fail.
"""
from harness import IS_CONTROL, Job, exit_with_verdict, write_text

write_text("ssh", 'case "$5" in down-*) exit 255;; esac; exec sleep 1000\n')
for hosts in ("down-0,down-1,hung-2", "hung-0,hung-1,hung-2"):
    job = Job(hosts[:4])
    if IS_CONTROL:
        hosts = hosts.replace("hung", "down")
    job.start_launcher(
        ["--hosts", hosts, "--ssh-command", "sh ../ssh", "--start-timeout", 3], ["true"]
    )
    status = job.wait_for_exit(45)
    job.print_messages()
    if status != 1 or not job.find_line("node 2 on"):
        exit_with_verdict(1, f"with the hosts {hosts}, the launcher has status {status}")
exit_with_verdict(0, "the launcher exited with 1")
