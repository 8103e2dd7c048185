"""A node crashes between a command that prints and the next commit. The control's is silent."""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

job = Job("job")
job.start_launcher(["--nodes", 3], [PROGRAM, "true" if IS_CONTROL else "echo child"])
job.wait_for_line("waiting")
job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(4)
require_condition(status is not None, "the job did not end")
exit_with_verdict(int(status != 0), f"one crash left the job with status {status}")
