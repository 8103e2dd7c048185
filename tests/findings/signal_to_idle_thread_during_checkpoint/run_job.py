"""Usage: run_job.py during|between REPLICATION. Runs one job in the current directory. Sends
SIGUSR2 to rank 1 during one of its checkpoints, or between two. Kills node 1 after the barrier
that commits the signal's effect.
"""
import glob
import os
import shutil
import signal
import sys
import time

from local_job import start_job


def read_text(path):
    with open(path) as text_file:
        return text_file.read()


def wait_for_suspension(process_id, expected):
    """A checkpoint suspends the idle thread in a signal handler, in which SIGUSR2 is blocked."""
    task = next(
        path
        for path in glob.glob(f"/proc/{process_id}/task/*")
        if read_text(path + "/comm") == "idle-thread\n"
    )
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        mask = int(read_text(task + "/status").split("SigBlk:")[1].split()[0], 16)
        if bool(mask >> signal.SIGUSR2 - 1 & 1) == expected:
            return
        time.sleep(0.001)


shutil.rmtree("run", ignore_errors=True)
for name in ("stop", "continue"):
    if os.path.exists(name):
        os.remove(name)
job = start_job(
    60, 3, [], ["--replication", sys.argv[2], "--max-replay-time", "3"], timeout_signal="TERM"
)
for line in job.stdout:
    print(line, end="", flush=True)
    if line.startswith("process "):
        process_id = int(line.split()[1])
        wait_for_suspension(process_id, True)
        if sys.argv[1] == "between":
            wait_for_suspension(process_id, False)
            time.sleep(0.3)
        os.kill(process_id, signal.SIGUSR2)
        wait_for_suspension(process_id, False)
        time.sleep(0.7)
        open("stop", "w").close()
    elif line == "committed\n":
        time.sleep(0.2)
        print("killing node 1")
        os.killpg(int(read_text("run/node-1.pid")), signal.SIGKILL)
        open("continue", "w").close()
print("exit status", job.wait())
