"""A node crashes after its rank has polled a lock over 270,000 times and printed that count. It
has also read a clock as often, and printed the last reading. The control does each 1,000 times.
"""

import os

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, write_text

job = Job("job")
call_count = 1000 if IS_CONTROL else 270000
reading_count = os.environ.get("CLOCK_READING_COUNT", call_count)
job.start_launcher(["--nodes", 3, "--workers", 6], [PROGRAM, call_count, reading_count])
job.wait_for_line("polling", 150)
write_text(job.get_path("release"))
print(job.wait_for_line("acquired.*")[0], job.get_rank_status(1))
job.kill_nodes(0)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(4)
exit_with_verdict(int(status != 0), f"one crash left the job with status {status}")
