"""Usage: run_job.py LOSS_SECONDS KILLS_NODE. Runs one job in the current directory. Drops the
packets between nodes 0 and 6 for LOSS_SECONDS while rank 1 fills its half. Two barriers later
it kills node 5, if KILLS_NODE is 1.
"""

import os
import shutil
import signal
import sys
import time

from local_job import start_job
from packet_loss import drop_packets, read_node_pid, remove_rules

NODE_COUNT = 8


loss_seconds, kills_node = float(sys.argv[1]), sys.argv[2] == "1"
for directory in ("run", "flags"):
    shutil.rmtree(directory, ignore_errors=True)
os.mkdir("flags")
job = start_job(45, NODE_COUNT, [os.path.abspath("flags")])
arrival_count = 0
for line in job.stdout:
    if line.endswith("arrives\n"):
        arrival_count += 1
        if arrival_count != NODE_COUNT - 1:
            continue
        time.sleep(1)
        if loss_seconds:
            drop_packets(0, 6)
        open("flags/start", "w").close()
        time.sleep(loss_seconds)
        remove_rules()
        continue
    print(line, end="")
    if line == "table committed\n":
        time.sleep(1)
        if kills_node:
            print("killing node 5")
            os.killpg(read_node_pid(5), signal.SIGKILL)
        open("flags/verify", "w").close()
print("exit status", job.wait())
