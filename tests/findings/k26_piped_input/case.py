"""Rank 0's node crashes halfway through 1 MB of piped standard input. The control redirects the
input from a file.
"""
import os
import subprocess

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, write_text

input_bytes = os.urandom(1000000)
with open("input", "wb") as file:
    file.write(input_bytes)
job = Job("job")
source = (
    open("input", "rb")
    if IS_CONTROL
    else subprocess.Popen(["cat", "input"], stdout=subprocess.PIPE).stdout
)
job.start_launcher(["--nodes", 3], [PROGRAM], stdin=source)
job.wait_for_line("waiting")
job.kill_nodes(0)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(4)
require_condition(status is not None, "the job did not end")
exit_with_verdict(
    int(status != 0 or not job.find_line(f"sum {sum(input_bytes)}$")),
    f"one crash left the job with status {status} and output {job.lines}",
)
