"""Rank 1 starts again in main after a split barrier that has ended its step. In the control, the
arrival has its own phase.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

EXPECTED_LINE = "times 21 21 21"

job = Job("job")
job.start_launcher(["--nodes", 3, "--restart", "phases"], [PROGRAM] + ["phase"] * IS_CONTROL)
job.wait_for_line("waiting")
job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(4)
require_condition(status is not None, "the job did not end")
exit_with_verdict(
    int(status != 0 or EXPECTED_LINE not in job.lines),
    f"status {status}, output {job.lines[-1]!r}, expected {EXPECTED_LINE!r}",
)
