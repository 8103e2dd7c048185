"""A node gets SIGTERM while its worker, which survives that signal, waits at a barrier. The
control sends SIGKILL.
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
    write_text,
)

job = Job("job")
job.start_launcher(["--nodes", 3], [PROGRAM])
job.wait_for_line("waiting")
time.sleep(1)
send_signal(job.get_node_pid(1), signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
job.wait_for_line("evicted node 1")
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages()
require_condition(status == 0, f"status {status}")
false_message = job.find_line(".*the job has ended.*")
exit_with_verdict(
    int(bool(false_message)),
    f"the job continued and exited with 0; false message: {false_message and false_message[0]}",
)
