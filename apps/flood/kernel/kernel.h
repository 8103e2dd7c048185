// The time step of the flood model, shared by the application, the benchmark and the baselines.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "flood/kernel/kernel_support.h"

namespace tidemark::flood {

// Fixed-point volumes, modulo 2^64, that entered a rectangle in one step: through its north and
// west edges, and through its south and east edges. Edges between rectangles cancel exactly, so
// the sum over any decomposition is the volume that entered through the surge boundary.
using BoundaryInflows = std::array<uint64_t, 2>;

// Advances one part of a grid. Kernels of disjoint parts may run concurrently.
class Kernel {
 public:
  // `grid` covers `part` and its adjacent cells, and the bed of `part` is initialized.
  Kernel(const Model& model, const GridView& grid, const Rectangle& part);

  // Reads time level `step` and writes level `step + 1` and the maximum depth, in `rows` of the
  // part only. Of adjacent cells it reads the bed, the depth, and the discharge through the faces
  // that they share with the part. Idempotent; the result is independent of the decomposition.
  BoundaryInflows advance_rows(int64_t step, Range rows) const;
  BoundaryInflows advance_part(int64_t step) const { return advance_rows(step, setup_.part.rows); }

 private:
  struct Setup {
    // Without its terrain.
    Model model;
    Rectangle interior;
    GridView grid;
    Rectangle part;
  };

  // `north_discharges` has room for one row of the part.
  BoundaryInflows advance_band(int64_t step, Range rows, double* north_discharges) const;

  Setup setup_;
  // In row order. They contain all interior cells of the part except walls.
  std::vector<ActiveRun> active_runs_;
  // The rows and columns of the part's other cells, except walls, in row order. A step therefore
  // reads no bed of a row that has only walls.
  std::vector<std::pair<int64_t, int64_t>> boundary_cells_;
};

}  // namespace tidemark::flood
