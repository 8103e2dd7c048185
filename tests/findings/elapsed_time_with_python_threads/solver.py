"""Diffusion in row strips. Usage: solver.py threads|serial

Only the initial thread reads clocks, writes output and synchronizes.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import tidemark

SIDE_LENGTH = 256
STEP_COUNT = 60
THREAD_COUNT = 3


def update_rows(first_row, end_row):
    center = heights[first_row:end_row, 1:-1]
    next_heights[first_row:end_row, 1:-1] = center + 0.2 * (
        heights[first_row - 1:end_row - 1, 1:-1]
        + heights[first_row + 1:end_row + 1, 1:-1]
        + heights[first_row:end_row, 2:]
        + heights[first_row:end_row, :-2]
        - 4 * center
    )


with tidemark.Worker() as worker, ThreadPoolExecutor(THREAD_COUNT) as pool:
    map_function = pool.map if sys.argv[1] == "threads" else map
    heights = tidemark.map_array("heights", (SIDE_LENGTH, SIDE_LENGTH))
    next_heights = tidemark.map_array("next_heights", (SIDE_LENGTH, SIDE_LENGTH))
    begin = max(1, SIDE_LENGTH * worker.rank // worker.worker_count)
    end = min(SIDE_LENGTH - 1, SIDE_LENGTH * (worker.rank + 1) // worker.worker_count)
    bounds = np.linspace(begin, end, 4 * THREAD_COUNT + 1).astype(int)
    heights[begin:end] = np.arange(begin, end)[:, None] % 7
    tidemark.wait_barrier()
    for step in range(STEP_COUNT):
        start_time = time.perf_counter()
        list(map_function(update_rows, bounds[:-1], bounds[1:]))
        compute_time = time.perf_counter() - start_time
        time.sleep(0.03)
        tidemark.wait_barrier()
        heights[begin:end] = next_heights[begin:end]
        tidemark.wait_barrier()
        if worker.rank == 0:
            print(f"step {step} computed for {compute_time:.4f} s")
    if worker.rank == 0:
        print(f"checksum {np.bitwise_xor.reduce(heights.view(np.uint64), axis=None):016X}")
