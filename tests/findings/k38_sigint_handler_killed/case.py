"""A node gets SIGINT while its peers are stalled for 12 s, as on overloaded machines. Its worker's
handler needs no time, and must get to close its file, and the job must end. In the control, the
stall lasts 1 s.
"""
import signal
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    read_text,
    require_condition,
    send_signal,
)

job = Job("job")
job.define_nodes(["127.0.0.1"] * 3, ["--membership-directory", job.get_path("tmp")], [PROGRAM, 0])
job.start_nodes()
job.wait_for_line("running")
time.sleep(0.5)
for node in (0, 2):
    send_signal(-job.get_node_pid(node), signal.SIGSTOP)
time.sleep(0.2)
send_signal(job.get_node_pid(1), signal.SIGINT)
time.sleep(0.8 if IS_CONTROL else 11.8)
for node in (0, 2):
    send_signal(-job.get_node_pid(node), signal.SIGCONT)
job.wait_for_exit(20)
job.print_messages()
statuses = [process.poll() for process in job.processes.values()]
require_condition(statuses[1] is not None, "node 1 did not exit")
contents = [read_text(job.get_path(f"rank-{rank}.txt")).strip() for rank in range(3)]
exit_with_verdict(
    int(contents != ["closed"] * 3 or statuses != [130] * 3),
    f"the nodes have the statuses {statuses}; the files of the ranks contain {contents}",
)
