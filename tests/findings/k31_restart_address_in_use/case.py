"""A node on an overloaded processor is killed while it starts a worker, and `tidemark restart`
follows at once. SCHED_IDLE beside a busy loop imitates the overload. The control waits until
the node's children have exited.
"""
import contextlib
import glob
import os
import signal
import subprocess
import time

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    get_elapsed_time,
    list_processes,
    read_text,
    send_signal,
    wait_until,
)

PROCESSOR = {max(os.sched_getaffinity(0))}


def set_thread_policy(pid, policy, processors):
    for path in glob.glob(f"/proc/{pid}/task/*"):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(os.path.basename(path)), processors)
            os.sched_setscheduler(int(os.path.basename(path)), policy, os.sched_param(0))


def list_children(pid):
    return {
        int(child)
        for path in glob.glob(f"/proc/{pid}/task/*/children")
        for child in read_text(path).split()
    }


round_count = 0
while round_count < (5 if IS_CONTROL else 40) and get_elapsed_time() < 130:
    round_count += 1
    job = Job(f"job-{round_count}")
    job.start_launcher(["--nodes", 3, "--workers", 12], [PROGRAM])
    job.wait_for_line("step 10")
    node_pid = job.get_node_pid(1)
    busy_process = subprocess.Popen(["sh", "-c", "while :; do :; done"])
    os.sched_setaffinity(busy_process.pid, PROCESSOR)
    worker_pids = list_children(node_pid)
    set_thread_policy(node_pid, os.SCHED_IDLE, PROCESSOR)
    for pid in worker_pids:
        send_signal(pid, signal.SIGKILL)
    wait_until(lambda: list_children(node_pid) - worker_pids, 5, 0.0005)
    child_pids = list_children(node_pid) - worker_pids
    send_signal(-node_pid, signal.SIGKILL)
    set_thread_policy(node_pid, os.SCHED_OTHER, os.sched_getaffinity(0))
    if IS_CONTROL:
        busy_process.kill()
        wait_until(lambda: not child_pids & {process[0] for process in list_processes()}, 20)
        time.sleep(1)
    result = subprocess.run(
        ["tidemark", "restart", "--run-directory", job.get_path("run"), "--node-index", "1"],
        capture_output=True,
        text=True,
    )
    busy_process.kill(), busy_process.wait()
    has_rejoined = wait_until(lambda: job.find_line("node 1 joined"), 10)
    error_match = job.find_line(".*Address already in use.*")
    print(
        (
            f"round {round_count}: {len(child_pids)} new children; tidemark restart exited with"
            f" {result.returncode}; rejoined: {has_rejoined}"
        ),
        flush=True,
    )
    job.stop_job()
    if (error_match or "Address already in use" in result.stderr) and not has_rejoined:
        job.print_messages(5)
        exit_with_verdict(
            1, f"the node was not restarted, and `tidemark restart` exited with {result.returncode}"
        )
exit_with_verdict(0, f'no restart failed with "Address already in use" in {round_count} rounds')
