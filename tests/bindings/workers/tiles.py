"""With 3 workers. With an argument, rank 0 compares an undeclared cell, or skips one as a NaN."""

import sys

import numpy as np

import tidemark

with tidemark.Worker() as worker:
    rank = worker.rank
    columns = slice(4 * rank, 4 * rank + 4)
    grid = tidemark.Tiling("grid", (3, 12), np.s_[:, columns], halo_width=1, periodic=[False, True])
    rows = tidemark.Tiling("rows", (3, 12), np.s_[rank:rank + 1, :], compact=True)
    elements = tidemark.IndexList([rank + 3, rank], [(rank + 1) % 3])
    mesh = tidemark.Tiling("mesh", (6, 2), (elements, slice(None)), order="F", compact=True)
    depth, copy = grid.map_array("depth"), rows.map_array("copy")
    state = mesh.map_array("state", np.complex64)
    expected_depth = np.arange(36.0).reshape(3, 12)
    depth[:, columns] = expected_depth[:, columns]
    state[:2, 1] = [rank + 3, rank]
    tidemark.wait_barrier()

    if sys.argv[1:] == ["nansum"] and rank == 0:
        print(np.nansum(copy))
    if sys.argv[1:] == ["wrong"] and rank == 0:
        # Only the first accesses are checked one by one.
        for _ in range(9000):
            depth[0, 3] = 0
        depth[:, 3] = np.where(depth[:, 5] > 0, 1.0, 2.0)
    assert np.array_equal(depth[:, 4 * rank - 1], expected_depth[:, 4 * rank - 1])
    assert state[2, 1] == (rank + 1) % 3
    assert np.array_equal(grid.gather_cells(depth, np.s_[1:, 1::5]), expected_depth[1:, 1::5])
    assert np.array_equal(mesh.gather_cells(state)[:, 1], range(6))
    if len(sys.argv) == 1:
        tidemark.copy_tiled_array(depth, copy)
        assert np.array_equal(copy[rank - rows.stored_ranges[0].start], expected_depth[rank])
if rank == 0:
    print("passed")
