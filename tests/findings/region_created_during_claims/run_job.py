"""Usage: run_job.py FIRST_NODE SECOND_NODE. Runs one job in the current directory, and drops the
packets between the two nodes for 1 s while the last rank does its work. Equal nodes drop
nothing.
"""

import os
import shutil
import subprocess
import sys
import time

from packet_loss import drop_packets, remove_rules

NODE_COUNT = 8


first_node, second_node = map(int, sys.argv[1:3])
shutil.rmtree("run", ignore_errors=True)
if os.path.exists("start"):
    os.remove("start")
job = subprocess.Popen(
    [
        "timeout",
        "-s",
        "KILL",
        "40",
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
        os.path.abspath("start"),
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
    if first_node != second_node:
        drop_packets(first_node, second_node)
    open("start", "w").close()
    time.sleep(1)
    remove_rules()
print("exit status", job.wait())
