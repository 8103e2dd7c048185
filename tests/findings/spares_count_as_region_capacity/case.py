"""Three nodes and a spare map a region whose replicas exceed the three nodes' memory limits. The
control has no spare.
"""

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict

job = Job("job")
job.start_launcher(
    ["--nodes", 3, "--spares", 0 if IS_CONTROL else 1, "--memory-limit", "256M"], [PROGRAM]
)
line = job.wait_for_line("mapped.*")[0]
status = job.wait_for_exit()
job.print_messages(3)
exit_with_verdict(int(status != 0), f"the job {line}, and has the status {status}")
