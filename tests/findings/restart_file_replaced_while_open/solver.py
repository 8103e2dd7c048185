"""Continues from restart.npz, and replaces that file every 10 steps. Usage: solver.py open|closed
"""

import os
import sys
import time

import numpy as np
import tidemark

# np.load() keeps an .npz file open for as long as its result exists.
restart_data = np.load("restart.npz")
initial_heights = restart_data["heights"]
if sys.argv[1] == "closed":
    restart_data.close()

with tidemark.Worker() as worker:
    heights = tidemark.map_array("heights", initial_heights.shape)
    heights[worker.rank] = initial_heights[worker.rank]
    for step in range(60):
        heights[worker.rank] += step
        time.sleep(0.05)
        tidemark.wait_barrier()
        if worker.rank == 0:
            if step % 10 == 9:
                np.savez("new.npz", heights=heights)
                os.replace("new.npz", "restart.npz")
            print(f"step {step} volume {heights.sum()}")
        tidemark.wait_barrier()
