"""Moves water from one basin to another in each step, and exits on SIGTERM."""

import signal
import sys
import time

import tidemark

signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
worker = tidemark.Worker()
volumes = tidemark.map_array("volumes", (worker.worker_count, 2))
try:
    with worker:
        volumes[worker.rank, 0] -= 1
        print("ready")
        time.sleep(4)
        volumes[worker.rank, 1] += 1
        tidemark.wait_barrier()
except SystemExit:
    pass
if worker.rank == 0:
    print("balance of the other ranks:", volumes[1:].sum())
