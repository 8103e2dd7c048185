"""Runs 20 steps, and waits in step 10 until the file "continue" exists."""

import os
import sys
import time

import tidemark
import tqdm

with tidemark.Worker() as worker:
    for step in range(20) if sys.argv[1] == "control" else tqdm.tqdm(range(20)):
        if step == 10 and worker.rank == 0:
            print("READY", flush=True)
            while not os.path.exists("continue"):
                time.sleep(0.02)
        tidemark.wait_barrier()
    print("finished")
