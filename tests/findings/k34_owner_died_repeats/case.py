"""One node crashes while its rank holds locks, and is restarted. One death must give one
TDM_OWNER_DIED per lock. The control kills only the worker, so that no further epoch follows.
"""
import signal
import subprocess

from harness import (
    IS_CONTROL,
    Job,
    PROGRAM,
    exit_with_verdict,
    get_elapsed_time,
    list_descendants,
    send_signal,
)

round_count = 0
while round_count < (3 if IS_CONTROL else 20) and get_elapsed_time() < 100:
    round_count += 1
    job = Job(f"job-{round_count}")
    job.start_launcher(["--nodes", 4, "--replicas", 3, "--restart", "phases"], [PROGRAM])
    job.wait_for_line("holding")
    if IS_CONTROL:
        for pid in list_descendants(job.get_node_pid(1)):
            send_signal(pid, signal.SIGKILL)
    else:
        job.kill_nodes(1)
        subprocess.run(
            ["tidemark", "restart", "--run-directory", job.get_path("run"), "--node-index", "1"]
        )
    status = job.wait_for_exit()
    if status != 0:
        job.print_messages(12)
        exit_with_verdict(2, f"status {status}")
    if job.wait_for_line(r"wrong_count (\d+)")[1] != "0":
        job.print_messages()
        exit_with_verdict(1, f"job {round_count}, one death: {job.lines[1:6]}")
exit_with_verdict(0, f"each lock was reported once in {round_count} jobs")
