"""A replay repeats a second thread's reads of a file that has changed. The control reads on the
initial thread.
"""
import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

EXPECTED_SUM = 3 * sum(range(1, 41))
job = Job("job")
job.start_launcher(["--nodes", 3], [PROGRAM, "initial" if IS_CONTROL else "thread"])
job.wait_for_line("waiting")
print("rank 1 is_protected:", job.get_rank_status(1).get("is_protected"))
job.kill_nodes(1)
job.wait_for_line("all shard copies are complete")
time.sleep(3)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages()
require_condition(status is not None, "the job did not end")
if status != 0:
    exit_with_verdict(2 if IS_CONTROL else 0, f"the job refused to continue, with status {status}")
actual_sum = int(job.wait_for_line(r"sum (\d+)")[1])
exit_with_verdict(
    int(actual_sum != EXPECTED_SUM), f"sum {actual_sum}, expected {EXPECTED_SUM}, status 0"
)
