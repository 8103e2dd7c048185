"""Runs a subprocess, and at its end terminates its remaining children, as psutil's manual shows."""
import glob
import os
import pathlib
import signal
import subprocess
import time

import tidemark


def list_children():
    paths = glob.glob("/proc/self/task/*/children")
    return [int(word) for path in paths for word in pathlib.Path(path).read_text().split()]


with tidemark.Worker():
    subprocess.run(["true"], check=True)
    tidemark.wait_barrier()

for process_id in list_children():
    os.kill(process_id, signal.SIGTERM)
# psutil.wait_procs() has no timeout by default.
deadline = time.monotonic() + 5
while list_children() and time.monotonic() < deadline:
    time.sleep(0.01)
print(f"child count {len(list_children())}")
