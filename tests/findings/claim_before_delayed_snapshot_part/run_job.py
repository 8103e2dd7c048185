"""Usage: run_job.py LOSS_SECONDS. Runs one job in the current directory with a snapshot at barrier
2, and resumes from that. Drops the packets between nodes 1 and 4 for LOSS_SECONDS, from just
after the seal of rank 1's arrival. A pause of rank 1's backup, node 2, holds the commit until
then.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from packet_loss import drop_packets, read_node_pid, remove_rules

NODE_COUNT = 8


loss_seconds = float(sys.argv[1])
for directory in ("run", "flags", "snapshots"):
    shutil.rmtree(directory, ignore_errors=True)
os.mkdir("flags")
command = [
    "timeout",
    "-s",
    "KILL",
    "20",
    "tidemark",
    "run",
    "--nodes",
    str(NODE_COUNT),
    "--checkpoint-directory",
    os.getcwd(),
]
program = ["--", "./program", os.path.abspath("flags")]
job = subprocess.Popen(
    command + ["--run-directory", "run", "--snapshot-directory", "snapshots"] + program,
    stdin=subprocess.DEVNULL,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
arrival_count = 0
for line in job.stdout:
    if not line.endswith("arrives\n"):
        print(line, end="")
        if "snapshot" in line:
            open("flags/end", "w").close()
        continue
    arrival_count += 1
    if arrival_count != NODE_COUNT - 1:
        continue
    os.kill(read_node_pid(0), signal.SIGUSR1)
    time.sleep(0.5)
    os.kill(read_node_pid(2), signal.SIGSTOP)
    open("flags/start", "w").close()
    time.sleep(0.15)
    if loss_seconds:
        drop_packets(1, 4)
    os.kill(read_node_pid(2), signal.SIGCONT)
    time.sleep(loss_seconds)
    remove_rules()
print("exit status", job.wait(), flush=True)
print(
    "exit status",
    subprocess.call(command + ["--resume", "snapshots"] + program, stdin=subprocess.DEVNULL),
)
