// Divides the rows of one pass among OpenMP threads.
#pragma once

#include <span>
#include <vector>

#include "flood/kernel/kernel_support.h"

namespace tidemark::flood {

// Returns `band_count` consecutive ranges that cover `rows`, with about equal numbers of the cells
// of `runs`, which are in row order.
std::vector<Range> split_into_bands(std::span<const ActiveRun> runs, Range rows, int band_count);

// Calls visit(band index, rows of the band) for each of `thread_count` bands, in parallel. One
// thread does not enter the OpenMP runtime.
template <class Visitor>
void visit_bands(std::span<const ActiveRun> runs, Range rows, int thread_count,
                 const Visitor& visit) {
  if (thread_count == 1) return visit(0, rows);
  const std::vector<Range> bands = split_into_bands(runs, rows, thread_count);
#pragma omp parallel for schedule(static) num_threads(thread_count)
  for (int index = 0; index < thread_count; ++index) visit(index, bands[index]);
}

}  // namespace tidemark::flood
