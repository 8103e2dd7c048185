"""A node crashes after its rank has printed a time that an OpenMP thread has measured, and before
its next commit. The control prints the time of thread 0. """

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

job = Job("job")
job.environment.update(OMP_WAIT_POLICY="passive")
job.start_launcher(["--nodes", 3], [PROGRAM, *(["initial"] if IS_CONTROL else [])])
job.wait_for_line("waiting")
is_protected = job.get_rank_status(1).get("is_protected")
job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(3)
require_condition(status is not None, "the job did not end")
exit_with_verdict(
    int(status != 0),
    f"one crash left the job with status {status}; is_protected was {is_protected}",
)
