"""Node 0 crashes after its backup has the inputs of an interval, while the release waits for a
paused home. In the control, rank 0 does not read its standard input.
"""

import signal
import subprocess
import time

from harness import (IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, send_signal,
                     wait_until, write_text)

job = Job("job")
launcher = job.start_launcher(["--nodes", 5, "--failure-timeout", 60],
                              [PROGRAM, int(not IS_CONTROL)], stdin=subprocess.PIPE)
launcher.stdin.write(b"x")
launcher.stdin.close()
job.wait_for_line("ready")
require_condition(wait_until(lambda: job.get_rank_status(0).get("held_locks"), 30), "no lock")
send_signal(job.get_node_pid(2), signal.SIGSTOP)
write_text(job.get_path("change"))
time.sleep(3)
job.kill_nodes(0)
send_signal(job.get_node_pid(2), signal.SIGCONT)
status = job.wait_for_exit(25)
job.print_messages(4)
if status is None:
    print(job.get_rank_status(0), job.get_rank_status(1), sep="\n")
    exit_with_verdict(1, "the job has not finished 25 s after one crash")
exit_with_verdict(int(status != 0), f"status {status}")
