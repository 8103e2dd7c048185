"""Rank 0 copies a gauge in rank 1's tile, and writes its bytes. The control gathers it.

With a second argument, a time precedes the gauge.
"""
import sys

import numpy as np

import tidemark

with tidemark.Worker() as worker:
    columns = np.s_[:, 4 * worker.rank:4 * worker.rank + 4]
    tiling = tidemark.Tiling("grid", (3, 8), columns)
    depth = tiling.map_array("depth", np.float32)
    depth[columns] = 7
    tidemark.wait_barrier()
    if worker.rank == 0:
        for _ in range(9000):  # More than the single steps of one interval.
            depth[1, 0] = 7
        cell = np.s_[1:2, 6:7]
        gauge = tiling.gather_cells(depth, cell) if sys.argv[1] == "control" else depth[cell].copy()
        header = np.float64(60).tobytes() if sys.argv[2:] else b""
        with open("gauge", "wb") as file:
            file.write(header + gauge.tobytes())
        expected = header + np.float32(7).tobytes()
        print("RESULT", np.fromfile("gauge", np.float32).tobytes() == expected)
