"""Three hosts with their own etcd. Host 1 crashes and the job recovers. Host 2 crashes for good,
and host 1 returns, so two machines run and host 0 has every shard. In the control, host 2
returns instead.
"""
import shutil
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    require_condition,
    wait_until,
    write_text,
)

require_condition(shutil.which("etcd"), "etcd is not in PATH")
job = Job("job")
job.define_nodes(job.create_network(3), ["--unavailable-timeout", 60], [PROGRAM])
job.start_nodes()
job.wait_for_line("step 50")
job.kill_nodes(1)
job.wait_for_line("all shard copies are complete")
job.wait_for_line(f"step {len(job.lines) * 10 + 50}")
job.kill_nodes(2)
time.sleep(2)
job.start_node(2 if IS_CONTROL else 1)
write_text(job.get_path("continue"))
wait_until(lambda: job.processes[0].poll() is not None, 100)
job.print_messages(3)
exit_with_verdict(
    int(job.processes[0].poll() != 0),
    f"with two running machines, node 0 has status {job.processes[0].poll()}",
)
