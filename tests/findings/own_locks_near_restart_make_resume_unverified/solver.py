"""Usage: solver.py FILE_COUNT. Rank 1 holds the flock of its own log, and rank 0 locks
FILE_COUNT new files in each step.
Rank 0 waits in step N while the file pause.N exists."""
import fcntl
import os
import sys
import time

import tidemark

with tidemark.Worker() as worker, open(f"log.{worker.rank}", "w") as log:
    if worker.rank == 1:
        fcntl.flock(log, fcntl.LOCK_EX)
    for step in range(1, 41):
        if worker.rank == 0:
            for index in range(int(sys.argv[1])):
                with open(f"output.{step}.{index}", "w") as output:
                    fcntl.flock(output, fcntl.LOCK_EX)
            print("step", step, flush=True)
            while os.path.exists(f"pause.{step}"):
                time.sleep(0.05)
        tidemark.wait_barrier()
