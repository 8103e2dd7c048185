"""Replaces a NetCDF-4 file on the local disk twice, and reads nothing from it."""
import os
import sys
import time

import netCDF4
import tidemark

with tidemark.Worker() as worker:
    for step in range(2):
        name = worker.rank if sys.argv[1] == "same_name" else f"{worker.rank}-{step}"
        netCDF4.Dataset(f"local/{name}.nc", "w").close()
        tidemark.wait_barrier()
        if worker.rank == 1:
            print("ready" if step == 0 else "result: finished")
        while not os.path.exists(os.environ["CONTINUE_PATH"]):
            time.sleep(0.01)
