"""Three `tidemark node` processes on one host have different values of TMPDIR, and node 0 crashes.
In the control they have the same one. A refusal at the start that names TMPDIR is accepted.
"""
import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, wait_until, write_text

job = Job("job")
job.define_nodes(["127.0.0.1"] * 3, ["--unavailable-timeout", 12], [PROGRAM])
if IS_CONTROL:
    for node, command in job.node_commands.items():
        job.start_process(node, command)
else:
    job.start_nodes()
wait_until(lambda: job.find_line("step 50") or job.has_exited(), 60)
if not IS_CONTROL and not job.lines and job.wait_for_exit(1) == 1 and job.find_line("TMPDIR"):
    job.print_messages()
    exit_with_verdict(0, "the job was refused at its start")
job.wait_for_line("step 200")
job.kill_nodes(0)
time.sleep(2)
write_text(job.get_path("continue"))
status = job.wait_for_exit(45)
job.print_messages()
exit_with_verdict(int(status != 0), f"after the crash of node 0, the job has status {status}")
