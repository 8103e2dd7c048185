"""Diffusion in row strips. A thread pool computes the rates, and the initial thread applies them.

It imports its report modules at the first output. It reads no clock, and the order of the
threads changes no result.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import tidemark

SIDE_LENGTH = 600
STEP_COUNT = 24
THREAD_COUNT = 3


def compute_rates(first_row, end_row):
    return 0.2 * (
        heights[first_row - 1:end_row - 1, 1:-1]
        + heights[first_row + 1:end_row + 1, 1:-1]
        + heights[first_row:end_row, 2:]
        + heights[first_row:end_row, :-2]
        - 4 * heights[first_row:end_row, 1:-1]
    )


with tidemark.Worker() as worker, ThreadPoolExecutor(THREAD_COUNT) as pool:
    heights = tidemark.map_array("heights", (SIDE_LENGTH, SIDE_LENGTH))
    begin = max(1, SIDE_LENGTH * worker.rank // worker.worker_count)
    end = min(SIDE_LENGTH - 1, SIDE_LENGTH * (worker.rank + 1) // worker.worker_count)
    bounds = np.linspace(begin, end, THREAD_COUNT + 1).astype(int)
    heights[begin:end] = np.arange(begin, end)[:, None] % 7
    tidemark.wait_barrier()
    for step in range(STEP_COUNT):
        rates = list(pool.map(compute_rates, bounds[:-1], bounds[1:]))
        tidemark.wait_barrier()
        for first_row, strip_rates in zip(bounds, rates):
            heights[first_row:first_row + len(strip_rates), 1:-1] += strip_rates
        del rates
        tidemark.wait_barrier()
        if worker.rank == 0 and step >= 3:
            import scipy.interpolate  # noqa: F401
            import report

            report.print_volume(step, heights[begin:end])
