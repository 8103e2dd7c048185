"""Usage: solver.py trigger|control"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import tidemark

is_control = sys.argv[1] == "control"
with tidemark.Worker() as worker:
    depths = tidemark.map_array("depths", (worker.worker_count, 1024))
    input_path = f"rain-{worker.rank}.npy"
    numpy.save(input_path, numpy.ones(1024))
    log = open(f"rank-{worker.rank}.log", "w", buffering=1)
    pool = ThreadPoolExecutor(1)
    for step in range(6):
        rain = (
            numpy.load(input_path) if is_control else pool.submit(numpy.load, input_path).result()
        )
        print("step", step, file=log)
        if worker.rank == 1:
            print("step", step, flush=True)
        depths[worker.rank] += rain
        time.sleep(1 if step == 3 else 0.05)
        tidemark.wait_barrier()
    if worker.rank == 0:
        print("sum", depths.sum())
