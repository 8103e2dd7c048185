"""Usage: run_job.py FIRST_NODE SECOND_NODE. Runs one job in the current directory, and drops the
packets between the two nodes for 1 s while the last rank does its work. Equal nodes drop
nothing.
"""

import os
import shutil
import sys
import time

from local_job import start_job
from packet_loss import drop_packets, remove_rules

NODE_COUNT = 8


first_node, second_node = map(int, sys.argv[1:3])
shutil.rmtree("run", ignore_errors=True)
if os.path.exists("start"):
    os.remove("start")
job = start_job(40, NODE_COUNT, [os.path.abspath("start")])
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
