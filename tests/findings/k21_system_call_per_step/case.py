"""A node crashes in a job with one system() call per step. The control omits the call."""
import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

job = Job("job")
job.start_launcher(["--nodes", 3], [PROGRAM, "none" if IS_CONTROL else "system"])
job.wait_for_line("step 20")
time.sleep(0.1)
job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(7)
require_condition(status is not None, "the job did not end")
exit_with_verdict(int(status != 0), f"one crash left the job with status {status}")
