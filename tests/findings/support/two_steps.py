"""For the Python programs of scenarios.sh."""

import os
import time

import tidemark


def run_steps(step_before_failure, step_after_failure):
    """Rank 1 calls both functions, and prints the return value of step_after_failure."""
    with tidemark.Worker() as worker:
        if worker.rank == 1:
            step_before_failure()
        # An unprotected rank takes a checkpoint at one of these barriers.
        for _ in range(3):
            tidemark.wait_barrier()
            time.sleep(0.1)
        if worker.rank == 1:
            print("ready", flush=True)
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.02)
        tidemark.wait_barrier()
        if worker.rank == 1:
            print("result:", step_after_failure())
