"""Usage: run_job.py LOSS_SECONDS. Runs one job in the current directory. Drops large packets to
nodes 3 and 5 for LOSS_SECONDS from the moment when rank 3 starts its scan, which delays their
bulk lanes but not their control lanes.
"""

import os
import shutil
import sys
import time

from local_job import start_job
from packet_loss import apply_rules, list_listening_ports, remove_rules

NODE_COUNT = 6


def drop_large_packets(nodes):
    rules = [
        f"tcp dport {port} meta length > 12000 drop\n"
        for node in nodes
        for port in list_listening_ports(node)
    ]
    apply_rules("input", rules)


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
        drop_large_packets([3, 5])
    open("flags/start", "w").close()
    time.sleep(loss_seconds)
    remove_rules()
print("exit status", job.wait())
