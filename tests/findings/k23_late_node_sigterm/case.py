"""A shutdown signals a worker 1 s before its node. In the control, both get SIGTERM at once."""
import signal
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    list_processes,
    require_condition,
    send_signal,
    write_text,
)

job = Job("job")
job.start_launcher(["--nodes", 3], [PROGRAM])
job.wait_for_line("running")
node_pid = job.get_node_pid(1)
worker_pids = [
    pid
    for pid, parent_pid, name in list_processes()
    if parent_pid == node_pid and name == "program"
]
require_condition(len(worker_pids) == 1, f"node 1 has the workers {worker_pids}")
send_signal(worker_pids[0], signal.SIGTERM)
time.sleep(0 if IS_CONTROL else 1)
send_signal(node_pid, signal.SIGTERM)
time.sleep(2)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(4)
require_condition(status is not None, "the job did not end")
exit_with_verdict(
    int(status != 0), f"the shutdown of one machine left the job with status {status}"
)
