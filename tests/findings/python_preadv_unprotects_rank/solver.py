"""Usage: solver.py vector|control"""
import os
import sys
import time

import tidemark

with tidemark.Worker() as worker:
    depths = tidemark.map_array("depths", (worker.worker_count, 1024))
    row = depths[worker.rank]
    descriptor = os.open(f"row-{worker.rank}.bin", os.O_RDWR | os.O_CREAT)
    for step in range(40):
        row += 1
        if sys.argv[1] == "vector":
            os.pwritev(descriptor, [row], 0)
            os.preadv(descriptor, [row], 0)
        else:
            os.pwrite(descriptor, row, 0)
            os.lseek(descriptor, 0, os.SEEK_SET)
            os.readv(descriptor, [row])
        if worker.rank == 0:
            print("step", step)
        time.sleep(0.05)
        tidemark.wait_barrier()
    if worker.rank == 0:
        print("sum", depths.sum())
