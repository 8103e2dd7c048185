"""A node crashes in a job that stores an OpenMP sum of doubles. The control stores an integer sum.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

job = Job("job")
job.environment.update(OMP_NUM_THREADS="4", OMP_WAIT_POLICY="passive")
job.start_launcher(["--nodes", 3], [PROGRAM, "integer" if IS_CONTROL else "real"])
job.wait_for_line("waiting")
print(
    "rank 1 is_protected:",
    job.get_rank_status(1).get("is_protected"),
    "; messages before the crash:",
    job.messages,
)
job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(5)
require_condition(status is not None, "the job did not end")
exit_with_verdict(int(status != 0), f"one crash left the job with status {status}")
