"""Three hosts with the default store. Host 2 pauses repeatedly for 1.5 s, less than the failure
timeout, and withdraws. Host 1 then crashes for good, and host 2 stops pausing. In the control,
the pauses last 0.6 s.
"""
import signal
import threading
import time

from harness import IS_CONTROL, WORK_DIRECTORY, exit_with_verdict
from hosts import Cluster

cluster = Cluster(
    WORK_DIRECTORY,
    [0, 1, 2],
    ["--workers", 4, "--", WORK_DIRECTORY + "/worker", 10**9, 50000, 1 << 20],
)
is_paused, must_stop = threading.Event(), threading.Event()


def pause_repeatedly():
    while not must_stop.is_set():
        cluster.signal_node(2, signal.SIGSTOP)
        time.sleep(0.6 if IS_CONTROL else 1.3)
        is_paused.set()
        time.sleep(0 if IS_CONTROL else 0.2)
        is_paused.clear()
        cluster.signal_node(2, signal.SIGCONT)
        time.sleep(0.3)


cluster.start_nodes()
if not cluster.wait_for_steps(20, 40):
    exit_with_verdict(2, "the job did not start")
thread = threading.Thread(target=pause_repeatedly)
thread.start()
cluster.wait_for_output("stays out|evicted node", 30)
time.sleep(8)
cluster.wait_for_steps(3, 20)
if any("no answer to node" in line for _, line in cluster.lines):
    exit_with_verdict(2, "a pause outlasted the failure timeout")
is_paused.wait(3)
cluster.kill_node(1)
must_stop.set()
thread.join()
time.sleep(1)
has_progress = cluster.wait_for_steps(10, 60)
print("\n".join(f"node {node}: {line[:200]}" for node, line in cluster.lines[:10]))
if has_progress:
    exit_with_verdict(0, "the job continued on hosts 0 and 2")
exit_with_verdict(
    1, "hosts 0 and 2 were healthy, but the job completed no step in the 60 s after one crash"
)
