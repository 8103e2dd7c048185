"""Usage: run_job.py LOSS_SECONDS. Runs one job in the current directory, and drops the packets
between nodes 0 and 2 for LOSS_SECONDS while one barrier completes.
"""

import os
import shutil
import sys
import time

from local_job import start_job
from packet_loss import drop_packets, remove_rules

NODE_COUNT = 4


loss_seconds = float(sys.argv[1])
for directory in ("run", "flags"):
    shutil.rmtree(directory, ignore_errors=True)
os.mkdir("flags")
job = start_job(45, NODE_COUNT, [os.path.abspath("flags")])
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
