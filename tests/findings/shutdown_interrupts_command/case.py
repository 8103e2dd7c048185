"""All processes of node 1 get SIGTERM, as in a shutdown, during a command of system(). The job must
not succeed with half of the command's output. In a second job only the worker gets the signal, and
its handler must run before the command ends. The control sends no signal.
"""

import os
import signal

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, list_descendants, read_text
from harness import require_condition, send_signal, wait_until, write_text

COMMAND = (
    "exec 2>/dev/null; echo $PPID >worker.pid; echo first >data;"
    " until [ -e continue ]; do sleep 0.1; done; echo second >>data"
)


def start_job(name, *arguments):
    job = Job(name)
    job.start_launcher(["--nodes", 3], [PROGRAM, COMMAND, *arguments])
    has_started = wait_until(lambda: read_text(job.get_path("data")), 60)
    require_condition(has_started, "the command did not start")
    return job


job = start_job("shutdown")
if not IS_CONTROL:
    node_pid = job.get_node_pid(1)
    for pid in [node_pid, *list_descendants(node_pid)]:
        send_signal(pid, signal.SIGTERM)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages()
data = read_text(job.get_path("data"))
if not (data == "first\nsecond\n" if status == 0 else job.find_line("rank 1 is lost.*subprocess")):
    exit_with_verdict(1, f"status {status}, and the command's output is {data!r}")

if not IS_CONTROL:
    job = start_job("handler", "create_file")
    send_signal(int(read_text(job.get_path("worker.pid"))), signal.SIGTERM)
    if not wait_until(lambda: os.path.exists(job.get_path("handled")), 30):
        exit_with_verdict(1, "the handler of SIGTERM waits for the end of the command")
exit_with_verdict(0, "no interrupted command counted as complete")
