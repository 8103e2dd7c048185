"""Runs one subprocess, unless the argument is "control", and then shows a tqdm progress bar."""
import os
import subprocess
import sys
import time

import tidemark
import tqdm

if sys.argv[1] != "control":
    subprocess.run(["mkdir", "-p", "results"], check=True)

with tidemark.Worker() as worker:
    for step in tqdm.trange(6, disable=worker.rank != 0):
        tidemark.wait_barrier()
        if step == 3 and worker.rank == 0:
            print("READY")
            while not os.path.exists("continue"):
                time.sleep(0.01)
    if worker.rank == 0:
        print("finished")
