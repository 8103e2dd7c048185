"""A restartable program in which each rank adds physics.RATE to its own total in each of 10 steps.
"""
import os
import time

import numpy
import physics
import tidemark

with tidemark.Worker(restartable=True) as worker:
    totals = tidemark.map_array("totals", (worker.worker_count,), numpy.int64)
    progress = tidemark.Progress(worker)
    for step in range(progress.step, 10):
        if step == 5 and worker.rank == 0:
            print("READY")
            while not os.path.exists("continue"):
                time.sleep(0.02)
        if progress.begin_phase(0):
            totals[worker.rank] += physics.RATE
            progress.end_phase()
        progress.finish_step()
    if worker.rank == 0:
        print("RESULT", *totals)
