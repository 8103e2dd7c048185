"""A rank signals while its job waits for a second node. The control has no crash."""

import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, read_text, write_text

job = Job("job")
job.start_launcher(["--nodes", 2], [PROGRAM])
job.wait_for_line("ready")
if not IS_CONTROL:
    job.kill_nodes(1)
    job.wait_for_line("evicted node 1")
write_text(job.get_path("signal"))
if not IS_CONTROL:
    time.sleep(5)
    resident_mib = int(read_text(f"/proc/{job.get_node_pid(0)}/statm").split()[1]) >> 8
    if resident_mib > 100:
        exit_with_verdict(1, f"the queued signals take node 0 to {resident_mib} MiB")
    job.start_process("restart", "tidemark restart --run-directory run --node-index 1".split())
status = job.wait_for_exit()
job.print_messages(4)
exit_with_verdict(int(status != 0), f"status {status}")
