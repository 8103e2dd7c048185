"""Under --replication replay, the checkpoint disk of rank 1's backup fills up, and rank 1's node
crashes 0.3 s after the warning. Its link carries 100 Mbit/s, so that 16 MiB take as long as 160
MiB on a gigabit link. The control uses diffs.
"""
import os
import shutil
import subprocess
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    require_condition,
    run_shell,
    wait_until,
    write_text,
)

require_condition(shutil.which("tc"), "tc is not in PATH")
job = Job("job")
for node in range(3):
    os.mkdir(job.get_path(f"disk-{node}"))
run_shell(f'mount -t tmpfs -o size=300m tmpfs {job.get_path("disk-2")}')
job.define_nodes(
    job.create_network(3),
    [
        "--replication",
        "diffs" if IS_CONTROL else "replay",
        "--checkpoint-directory",
        job.get_path("disk-%n"),
        "--membership-directory",
        job.get_path("tmp"),
    ],
    [PROGRAM],
)
job.start_nodes()
job.wait_for_line("step 10")
require_condition(
    IS_CONTROL
    or wait_until(lambda: job.get_rank_status(1).get("is_replicated_by_replay"), 40, 0.2),
    "rank 1 still sends diffs",
)
job.wait_for_line(f"step {len(job.lines) + 3}")
if not IS_CONTROL:
    job.run_on_host(1, "tc qdisc add dev eth0 root tbf burst 256k latency 50ms rate 100mbit")
subprocess.run(
    ["dd", "if=/dev/zero", "bs=1M", "of=" + job.get_path("disk-2/filler")],
    stderr=subprocess.DEVNULL,
)
job.wait_for_line("rank 1 is not protected: node 2")
time.sleep(0.3)
job.kill_nodes(1)
write_text(job.get_path("continue"))
status = job.wait_for_exit()
job.print_messages(10)
require_condition(status is not None, "the job did not end")
exit_with_verdict(int(status != 0), f"a full disk and one crash left the job with status {status}")
