"""A node crashes after its rank has printed OpenMP sums of doubles, and before its next commit. The
control has one thread.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

job = Job("job")
job.environment.update(OMP_NUM_THREADS="1" if IS_CONTROL else "4", OMP_WAIT_POLICY="passive")
job.start_launcher(["--nodes", 3], [PROGRAM])
job.wait_for_line("waiting")
job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(4)
require_condition(status is not None, "the job did not end")
exit_with_verdict(int(status != 0), f"one crash left the job with status {status}")
