"""Usage: run_job.py FAULT KILLED_NODE UPDATE_COUNT [OPTION ...]. Runs one job of 4 nodes in the
current directory. FAULT affects the link from node 2 to node 3 while rank 0 updates the table:
'none', 'slow' (100 Mbit/s) or 'drop' (no packet passes). After rank 0's last release the link
is restored, and KILLED_NODE is killed unless it is -1.
"""

import os
import shutil
import signal
import sys
import time

from local_job import start_job
from packet_loss import apply_rules, list_port_pairs, read_node_pid, remove_rules

NODE_COUNT = 4


def read_resident_mib(node):
    with open(f"/proc/{read_node_pid(node)}/status") as status_file:
        return next(int(line.split()[1]) >> 10 for line in status_file if line.startswith("VmRSS"))


def apply_link_rule(source_node, target_node, action):
    peer_pairs = list_port_pairs(target_node)
    rules = [
        f"tcp sport {source} tcp dport {target} {action}\n"
        for source, target in list_port_pairs(source_node)
        if (target, source) in peer_pairs
    ]
    apply_rules("output", rules)


fault, killed_node, update_count = sys.argv[1], int(sys.argv[2]), sys.argv[3]
for directory in ("run", "flags"):
    shutil.rmtree(directory, ignore_errors=True)
os.mkdir("flags")
job = start_job(
    160, NODE_COUNT, [os.path.abspath("flags"), update_count], ["--verbose", *sys.argv[4:]]
)
for line in job.stdout:
    print(line, end="", flush=True)
    if line == "ready\n":
        if fault != "none":
            apply_link_rule(2, 3, "drop" if fault == "drop" else "meta priority set 1:10")
        start_time = time.monotonic()
        open("flags/start", "w").close()
    elif line == "released\n":
        print(
            f"after {time.monotonic() - start_time:.1f} s the node processes have",
            *(read_resident_mib(node) for node in range(NODE_COUNT)),
            "MiB resident",
        )
        if killed_node >= 0:
            print("killing node", killed_node)
            os.killpg(read_node_pid(killed_node), signal.SIGKILL)
            time.sleep(0.1)
        remove_rules()
        open("flags/verify", "w").close()
print("exit status", job.wait())
