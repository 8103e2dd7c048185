// The gauge rows and coarse fields that rank 0 collects in the `staged` scheme, from the state at
// the start of a step. They are not written to files: the sum of their hashes enters the checksum.
#pragma once

#include <span>

#include "flood/kernel/model.h"

namespace tidemark::flood {

constexpr size_t kGaugeCount = 16;

// The bits of the depth at each gauge.
using GaugeRow = std::array<uint64_t, kGaugeCount>;

// Gauges outside `part` have all bits set, so the minimum over all parts is the complete row.
GaugeRow read_gauges(const Model& model, const GridView& grid, const Rectangle& part);
uint64_t hash_gauges(int64_t step, const GaugeRow& gauges);

inline bool is_field_step(const Model& model, int64_t step) {
  return step > 0 && step % model.field_interval == 0;
}

// The coarse field is the depth in every 16th row and column.
int64_t count_field_samples(const Rectangle& part);
std::vector<double> sample_field(const GridView& grid, const Rectangle& part);
// `samples` starts with those of `part`. The sum over parts is independent of the decomposition.
uint64_t hash_field(int64_t step, const Rectangle& part, std::span<const double> samples);

// Returns the depth in every `stride`th row and column of `cells`, from the first.
using DepthReader = std::function<std::vector<double>(const Rectangle& cells, int64_t stride)>;
std::vector<double> read_depths(const GridView& grid, const Rectangle& cells, int64_t stride);

// Returns the hash of all output of `step`. `reader` or `grid` covers the whole terrain.
uint64_t hash_step_output(const Model& model, const DepthReader& reader, int64_t step);
uint64_t hash_step_output(const Model& model, const GridView& grid, int64_t step);

}  // namespace tidemark::flood
