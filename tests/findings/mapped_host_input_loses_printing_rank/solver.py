#!/usr/bin/python3
"""Loads the terrain from the host's own disk, and prints a line in each step."""
import os
import sys
import time

import numpy as np
import tidemark

with tidemark.Worker() as worker:
    terrain = np.load("local/terrain.npy", mmap_mode="r" if sys.argv[1] != "read" else None)
    total = 0
    for step in range(6):
        tidemark.wait_barrier()
        if sys.argv[1] == "remap":
            terrain = np.load("local/terrain.npy", mmap_mode="r")
        print("ready" if step == 3 and worker.rank == 1 else f"step {step}")
        while step == 3 and not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.02)
        total += terrain[step]
    if worker.rank == 1:
        print("result:", total)
