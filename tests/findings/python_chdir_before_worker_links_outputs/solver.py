"""Usage: solver.py [OUTPUT_DIRECTORY [before|after]]. Each rank writes history-RANK.txt."""
import os
import sys
import time

import tidemark

STEP_COUNT = 40


def solve(output_directory=".", chdir_time="after"):
    if chdir_time == "before":
        os.chdir(output_directory)
    with tidemark.Worker() as worker:
        if chdir_time == "after":
            os.chdir(output_directory)
        depths = tidemark.map_array("depths", worker.worker_count)
        with open(f"history-{worker.rank}.txt", "w") as history:
            for step in range(STEP_COUNT):
                depths[worker.rank] += 1
                print(output_directory, depths[worker.rank], file=history, flush=True)
                if worker.rank == 0:
                    print("step", step)
                time.sleep(0.05)
                tidemark.wait_barrier()


if __name__ == "__main__":
    solve(*sys.argv[1:])
