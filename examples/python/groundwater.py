"""The restartable groundwater solver of the tutorial, in row strips."""

import argparse

import numpy as np
from numpy.typing import NDArray

import tidemark

INITIALIZE_PHASE, RATES_PHASE = range(2)
MINIMUM = tidemark.Reduction.MINIMUM


def initialize_heights(heights: NDArray[np.float64], rows: slice) -> None:
    side_length = len(heights)
    cells = np.arange(rows.start * side_length, rows.stop * side_length)
    heights[rows] = (1 + cells * 7919 % 1009 / 100).reshape(-1, side_length)


def compute_rates(heights: NDArray[np.float64], rates: NDArray[np.float64], rows: slice) -> float:
    """Returns the largest stable time step."""
    first_row = max(rows.start, 1)
    end_row = min(rows.stop, len(heights) - 1)
    squares = np.square(heights[first_row - 1:end_row + 1])
    neighbor_sums = (squares[1:-1, :-2] + squares[1:-1, 2:]) + (
        squares[:-2, 1:-1] + squares[2:, 1:-1]
    )
    rates[first_row:end_row, 1:-1] = 0.5 * neighbor_sums - 2 * squares[1:-1, 1:-1]
    return 0.1 / float(heights[first_row:end_row, 1:-1].max(initial=1))


def solve(worker: tidemark.Worker, side_length: int, step_count: int) -> None:
    rows = slice(
        side_length * worker.rank // worker.worker_count,
        side_length * (worker.rank + 1) // worker.worker_count,
    )
    heights = tidemark.map_array("heights", (side_length, side_length))
    rates = tidemark.map_array("rates", (side_length, side_length))

    progress = tidemark.Progress(worker)
    for step in range(progress.step, step_count):
        if step == 0 and progress.begin_phase(INITIALIZE_PHASE):
            initialize_heights(heights, rows)
            tidemark.wait_barrier()
            progress.end_phase()
        if worker.rank == 0 and step % 100 == 0:
            print(f"step {step}")
        if progress.begin_phase(RATES_PHASE):
            tidemark.contribute_value(0, MINIMUM, compute_rates(heights, rates, rows))
            tidemark.wait_barrier()
            progress.end_phase()
        heights[rows] += tidemark.get_reduction(0, MINIMUM) * rates[rows]
        progress.finish_step()
    if worker.rank == 0:
        print(f"checksum {np.bitwise_xor.reduce(heights.view(np.uint64), axis=None):016X}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("side_length", type=int, nargs="?", default=500)
    parser.add_argument("step_count", type=int, nargs="?", default=300)
    arguments = parser.parse_args()
    if arguments.side_length < 3 or arguments.step_count < 1:
        parser.error(f"{vars(arguments)}: expected side_length >= 3 and step_count >= 1")
    with tidemark.Worker(restartable=True, any_worker_count=True) as worker:
        solve(worker, arguments.side_length, arguments.step_count)


if __name__ == "__main__":
    main()
