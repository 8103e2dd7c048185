"""Four hosts with the default store. The file system of host 1's TMPDIR becomes read-only, as ext4
does after a disk error, and 20 s later host 2 crashes. In the control, host 1's etcd member is also
killed at the disk error.
"""
import os
import signal
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict, require_condition, run_shell
from hosts import Cluster, list_descendants, send_signal

os.mkdir("host1", 0o700)
os.symlink(WORK_DIRECTORY + "/disk", "host1/tmp")
cluster = Cluster(WORK_DIRECTORY, list(range(4)), ["--", "./worker", 10**9, 50000, 1 << 20])
cluster.start_nodes()
require_condition(cluster.wait_for_steps(100, 40), "the job did not start")
etcd_pids = [
    pid
    for pid in list_descendants(cluster.processes[1].pid)
    if open(f"/proc/{pid}/comm").read() == "etcd\n"
]
require_condition(etcd_pids, "host 1 has no etcd member")
run_shell("mount -o remount,abort disk && ! touch disk/file")
if IS_CONTROL:
    send_signal(etcd_pids, signal.SIGKILL)
time.sleep(20)
print(cluster.get_status(0, is_json=False))
cluster.kill_node(2)
time.sleep(1)
if not cluster.wait_for_steps(10, 45):
    print(cluster.get_status(0, is_json=False))
    exit_with_verdict(1, "the member was not replaced in 20 s, and one crash then stopped the job")
exit_with_verdict(0, "the job survived the crash")
