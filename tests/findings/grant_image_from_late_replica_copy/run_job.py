"""Usage: run_job.py LOSS_SECONDS. Runs one job in the current directory, and drops the packets
between nodes 0 and 2 for LOSS_SECONDS while one barrier completes.
"""

import os
import shutil
import subprocess
import sys
import time

from packet_loss import drop_packets, remove_rules

NODE_COUNT = 4


loss_seconds = float(sys.argv[1])
for directory in ("run", "flags"):
    shutil.rmtree(directory, ignore_errors=True)
os.mkdir("flags")
job = subprocess.Popen(
    [
        "timeout",
        "-s",
        "KILL",
        "45",
        "tidemark",
        "run",
        "--nodes",
        str(NODE_COUNT),
        "--run-directory",
        "run",
        "--checkpoint-directory",
        os.getcwd(),
        "--",
        "./program",
        os.path.abspath("flags"),
    ],
    stdin=subprocess.DEVNULL,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
arrival_count = 0
for line in job.stdout:
    if not line.endswith("arrives\n"):
        print(line, end="")
        continue
    arrival_count += 1
    if arrival_count != NODE_COUNT - 1:
        continue
    time.sleep(1)
    if loss_seconds:
        drop_packets(0, 2)
    open("flags/start", "w").close()
    time.sleep(loss_seconds)
    remove_rules()
    time.sleep(2)
    open("flags/acquire", "w").close()
print("exit status", job.wait())
