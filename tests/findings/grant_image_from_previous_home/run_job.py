"""Usage: run_job.py LOSS_SECONDS. Runs one job in the current directory, and drops the packets
between nodes 0 and 5 for LOSS_SECONDS before the barrier that moves a page's home.
"""

import os
import shutil
import sys
import time

from local_job import start_job
from packet_loss import drop_packets, remove_rules


loss_seconds = float(sys.argv[1])
for directory in ("run", "flags"):
    shutil.rmtree(directory, ignore_errors=True)
os.mkdir("flags")
job = start_job(45, 7, [os.path.abspath("flags")])
for line in job.stdout:
    if line != "ready\n":
        print(line, end="")
        continue
    time.sleep(1)
    if loss_seconds:
        drop_packets(0, 5, drops_new_connections=True)
    open("flags/start", "w").close()
    time.sleep(loss_seconds)
    remove_rules()
print("exit status", job.wait())
