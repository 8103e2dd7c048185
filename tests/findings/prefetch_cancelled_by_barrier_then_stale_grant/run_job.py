"""Usage: run_job.py LOSS_SECONDS FREES_REGION ROUND_COUNT. Runs one job in the current directory.
Before the scan of each round, it drops the packets of node 3 that exceed MAX_PACKET_BYTES, for
LOSS_SECONDS.
"""

import shutil
import sys
import time

from local_job import start_job
from packet_loss import apply_rules, list_port_pairs, remove_rules

OWNER_NODE = 3
MAX_PACKET_BYTES = 9000


def drop_large_packets():
    port_pairs = list_port_pairs(OWNER_NODE)
    rules = [
        f"tcp sport {source} tcp dport {target} meta length > {MAX_PACKET_BYTES} drop\n"
        for source, target in port_pairs
    ]
    apply_rules("input", rules)


loss_seconds = float(sys.argv[1])
shutil.rmtree("run", ignore_errors=True)
job = start_job(70, 4, [sys.argv[3], sys.argv[2]])
for line in job.stdout:
    if line != "scan\n":
        print(line, end="", flush=True)
    elif loss_seconds:
        drop_large_packets()
        time.sleep(loss_seconds)
        remove_rules()
print("exit status", job.wait())
