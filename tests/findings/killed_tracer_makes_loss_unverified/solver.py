"""Rank 1 ends its subprocess by SIGKILL for all its children."""
import glob
import os
import pathlib
import signal
import subprocess
import sys
import time

import tidemark


def list_children():
    paths = glob.glob("/proc/self/task/*/children")
    return [int(word) for path in paths for word in pathlib.Path(path).read_text().split()]


with tidemark.Worker():
    if os.environ["TIDEMARK_RANK"] == "1":
        helper = subprocess.Popen(["sleep", "60"])
        for process_id in [helper.pid] if sys.argv[1] == "control" else list_children():
            os.kill(process_id, signal.SIGKILL)
        helper.wait()
    while True:
        is_stopping = os.environ["TIDEMARK_RANK"] == "0" and os.path.exists("stop")
        tidemark.contribute_value(0, tidemark.Reduction.SUM, float(is_stopping))
        tidemark.wait_barrier()
        if tidemark.get_reduction(0, tidemark.Reduction.SUM):
            break
        time.sleep(0.02)
