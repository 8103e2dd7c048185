"""Each rank writes its part of a field. Rank 0 merges the parts, and empties their directory."""

import os
import shutil
import sys
import time

import numpy as np
import tidemark


def compute_step():
    """Takes several seconds, also in a replay."""
    value = 0
    for index in range(100_000_000):
        value ^= index


with tidemark.Worker() as worker:
    os.makedirs("parts", exist_ok=True)
    compute_step()
    np.save(f"parts/{worker.rank}.npy", np.full(100, worker.rank))
    tidemark.wait_barrier()
    if worker.rank == 0:
        print("ready")
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.01)
        time.sleep(1)
        total = sum(np.load(f"parts/{rank}.npy").sum() for rank in range(worker.worker_count))
        if sys.argv[1] == "recreate":
            shutil.rmtree("parts")
            os.mkdir("parts")
        else:
            for name in os.listdir("parts"):
                os.remove(f"parts/{name}")
    tidemark.wait_barrier()
    if worker.rank == 0:
        print("result:", total)
