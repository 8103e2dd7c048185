"""Usage: run_job.py LOSS_SECONDS WRITE_DELAY_SECONDS. Runs one job in the current directory. Drops
the packets between nodes 0 and 6 for LOSS_SECONDS from the moment when rank 1 starts to write.
Rank 6 starts WRITE_DELAY_SECONDS later.
"""

import os
import shutil
import sys
import time

from local_job import start_job
from packet_loss import drop_packets, remove_rules

NODE_COUNT = 8


loss_seconds, write_delay_seconds = map(float, sys.argv[1:3])
for directory in ("run", "flags"):
    shutil.rmtree(directory, ignore_errors=True)
os.mkdir("flags")
job = start_job(25, NODE_COUNT, [os.path.abspath("flags")])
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
        drop_packets(0, 6)
    open("flags/start", "w").close()
    time.sleep(write_delay_seconds)
    open("flags/write", "w").close()
    time.sleep(max(0, loss_seconds - write_delay_seconds))
    remove_rules()
print("exit status", job.wait())
