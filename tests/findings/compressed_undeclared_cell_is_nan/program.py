"""Rank 0 copies a gauge in rank 1's tile, and saves it with zlib. The control gathers it."""
import sys

import numpy as np

import tidemark

with tidemark.Worker() as worker:
    columns = np.s_[:, 4 * worker.rank:4 * worker.rank + 4]
    tiling = tidemark.Tiling("grid", (3, 8), columns)
    depth = tiling.map_array("depth", np.float64)
    depth[columns] = 7
    tidemark.wait_barrier()
    if worker.rank == 0:
        for _ in range(9000):  # More than the single steps of one interval.
            depth[1, 0] = 7
        cell = np.s_[1:2, 6:7]
        gauge = tiling.gather_cells(depth, cell) if sys.argv[1] == "control" else depth[cell].copy()
        np.savez_compressed("gauge.npz", series=gauge.repeat(100))
        print("RESULT", np.load("gauge.npz")["series"].tobytes() == np.full(100, 7.0).tobytes())
