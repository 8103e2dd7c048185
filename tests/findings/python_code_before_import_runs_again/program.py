"""Appends a row per step. It removes the result of an earlier run before it imports tidemark."""
import os
import time

RESULT_PATH = f"result-{os.environ['TIDEMARK_RANK']}.csv"
if os.path.exists(RESULT_PATH):
    os.remove(RESULT_PATH)

import tidemark  # noqa: E402

with tidemark.Worker() as worker:
    for step in range(100):
        if worker.rank == 1:
            with open(RESULT_PATH, "a") as file:
                print(step, file=file)
        tidemark.wait_barrier()
        if worker.rank == 1 and step == 60:
            print("waiting", flush=True)
            while not os.path.exists("continue"):
                time.sleep(0.02)
