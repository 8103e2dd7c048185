"""Each rank writes a file in a directory of its own, and removes both."""

import os
import shutil
import sys
import time

import tidemark

with tidemark.Worker() as worker:
    directory = f"scratch-{worker.rank}"
    os.mkdir(directory)
    with open(f"{directory}/part", "w") as part:
        part.write("depths")
    if sys.argv[1] == "rmtree":
        shutil.rmtree(directory)
    else:
        os.remove(f"{directory}/part")
        os.rmdir(directory)
    tidemark.wait_barrier()
    if worker.rank == 1:
        print("ready")
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.01)
        print("result: finished")
