"""A subprocess that prints makes a restartable rank without a position start in main after a crash.
The control has the crash without the subprocess.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

job = Job("job")
job.start_launcher(["--nodes", 3], [PROGRAM, "barrier_count", "none" if IS_CONTROL else "echo"])
job.wait_for_line("waiting")
job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(4)
require_condition(status is not None, "the job did not end")
counts = job.wait_for_line("counts (.*)")[1] if status == 0 else None
exit_with_verdict(int(counts not in (None, "60 20 20 20")), f"status {status}, counts {counts}")
