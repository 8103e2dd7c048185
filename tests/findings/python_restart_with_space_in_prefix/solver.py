import time

import numpy as np
import tidemark

with tidemark.Worker() as worker:
    depths = tidemark.map_array("depths", worker.worker_count, np.float64)
    for step in range(40):
        depths[worker.rank] += 1
        if worker.rank == 0:
            print("step", step)
        time.sleep(0.05)
        tidemark.wait_barrier()
