"""Host 1 loses the job's network, but keeps the shared file system. The job continues without it.
`tidemark snapshot` then runs repeatedly, and must print a new snapshot each time. The control kills
node 1 instead.
"""
import random
import re
import subprocess
import time

from harness import IS_CONTROL, Job, PROGRAM, exit_with_verdict, require_condition, wait_until

job = Job("job")
job.define_nodes(job.create_network(3), ["--snapshot-directory", "snapshots"], [PROGRAM])
job.start_nodes()
require_condition(wait_until(lambda: job.get_status().get("barrier_count", 0) > 3, 30),
                  "the job did not start")
if IS_CONTROL:
    job.kill_nodes(1)
else:
    job.disconnect_host(1)
job.wait_for_line("all shard copies are complete")
previous_barrier = 0
for _ in range(20):
    time.sleep(1 + random.random() / 10)
    output = subprocess.run(["tidemark", "snapshot", "--run-directory", job.get_path("run")],
                            capture_output=True, text=True, timeout=60)
    print(output.stdout + output.stderr, end="")
    require_condition(output.returncode == 0, "the command failed")
    barrier = int(re.match(r"snapshot of barrier (\d+)", output.stdout)[1])
    if barrier <= previous_barrier:
        exit_with_verdict(1, f"the command reported the earlier snapshot of barrier {barrier}")
    previous_barrier = barrier
exit_with_verdict(0, "each command reported a new snapshot")
