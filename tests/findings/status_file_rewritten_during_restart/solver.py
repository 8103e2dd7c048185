"""Usage: solver.py trigger|control"""
import os
import sys
import time

import tidemark

with tidemark.Worker() as worker:
    depths = tidemark.map_array("depths", (worker.worker_count, 1024))

    def write_status(text):
        with tidemark.Lock(1):
            with open("status.tmp", "w") as file:
                file.write(text.ljust(40) if sys.argv[1] == "control" else text)
            os.replace("status.tmp", "status.txt")

    tidemark.wait_barrier()
    for step in range(6):
        if worker.rank == 1:
            write_status(f"rank 1 has begun step {step}")
            print("step", step, flush=True)
        depths[worker.rank] += 1
        if step == 3:
            for part in range(100):
                time.sleep(0.05)
                if worker.rank == 0:
                    write_status(f"part {part}")
        tidemark.wait_barrier()
    if worker.rank == 0:
        print("sum", depths.sum())
