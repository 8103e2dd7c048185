"""Four hosts with the default store. TMPDIR of host 1, which has the files of its etcd member, is
frozen, and 20 s later host 2 crashes. In the control, that member gets SIGSTOP instead.
"""
import os
import signal
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition, run_shell
from hosts import Cluster, list_descendants, send_signal

os.mkdir("host1", 0o700)
os.symlink(WORK_DIRECTORY + "/disk", "host1/tmp")
cluster = Cluster(
    WORK_DIRECTORY,
    list(range(4)),
    ["--checkpoint-directory", WORK_DIRECTORY, "--", "./worker", 10**9, 50000, 1 << 20],
)
cluster.start_nodes()
require_condition(cluster.wait_for_steps(60, 40), "the job did not start")
etcd_pids = [
    pid
    for pid in list_descendants(cluster.processes[1].pid)
    if open(f"/proc/{pid}/comm").read() == "etcd\n"
]
require_condition(etcd_pids, "host 1 has no etcd member")
try:
    if IS_CONTROL:
        send_signal(etcd_pids, signal.SIGSTOP)
    else:
        run_shell("fsfreeze --freeze disk")
    time.sleep(20)
    print(cluster.get_status(0, is_json=False))
    cluster.kill_node(2)
    time.sleep(1)
    has_progress = cluster.wait_for_steps(10, 30)
    run_shell("ps -eLo stat,comm,wchan | grep '^D' || true")
finally:
    run_shell("fsfreeze --unfreeze disk 2>/dev/null || true")
if not has_progress:
    exit_with_verdict(1, "the member was not replaced in 20 s, and one crash then stopped the job")
exit_with_verdict(0, "the job survived the crash")
