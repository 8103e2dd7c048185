"""A node crashes whose rank calls and times its barriers on an OpenMP thread. In the control, that
thread reads no clock.
"""

import os

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

job = Job("job")
wait_policy = "passive" if IS_CONTROL else os.environ.get("THREAD_WAIT_POLICY", "passive")
job.environment.update(OMP_WAIT_POLICY=wait_policy)
events = [] if IS_CONTROL else os.environ.get("THREAD_EVENTS", "clock").split()
job.start_launcher(["--nodes", 3], [PROGRAM, *events])
job.wait_for_line("waiting")
job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages()
require_condition(status is not None, "the job did not end")
exit_with_verdict(
    int(status != 0 or "cell 45" not in job.lines), f"one crash left the job with status {status}"
)
