"""Node 0 crashes after its backup has the inputs of a critical section, while the release waits for
a paused home. The control has no crash.
"""

import signal
import subprocess
import time

from harness import (IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, send_signal,
                     wait_until, write_text)

job = Job("job")
write_text(job.get_path("value"), "a")
launcher = job.start_launcher(["--nodes", 5, "--failure-timeout", 60], [PROGRAM],
                              stdin=subprocess.PIPE)
job.wait_for_line("ready")
require_condition(wait_until(lambda: job.get_rank_status(0).get("held_locks"), 30), "no lock")
write_text(job.get_path("change"))
send_signal(job.get_node_pid(2), signal.SIGSTOP)
launcher.stdin.write(b"x")
launcher.stdin.close()
time.sleep(3)
if not IS_CONTROL:
    job.kill_nodes(0)
send_signal(job.get_node_pid(2), signal.SIGCONT)
status = job.wait_for_exit()
job.print_messages(4)
is_correct = status == 0 and job.find_line(r"copy (.), expected \1")
exit_with_verdict(int(not is_correct), f"status {status}, {job.lines[-1]}")
