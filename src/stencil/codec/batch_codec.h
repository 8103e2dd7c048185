// Encodes the diffs of a window again, with a prediction in place of each page's twin.
//
// The decoder returns the bytes of the original diffs, and only those that have the original's
// hash. If its committed pages differ from the encoder's, it therefore loses diffs but never
// returns a wrong one.
#pragma once

#include <map>

#include "stencil/codec/predictor.h"

namespace tidemark {

struct PredictedBlock {
  // The index of the original in the encoder's diffs.
  uint32_t diff_index = 0;
  ArrayBlock location;
  PageMask pages = 0;
  uint64_t original_hash = 0;
  Bytes records;
  TIDEMARK_FIELDS(diff_index, location, pages, original_hash, records)
};

struct PredictedArray {
  ArrayPredictor predictor;
  // The tiles of the grid for which other coefficients than the predictor's are better, by
  // tile index * GridShape::field_count + field.
  std::map<uint64_t, std::vector<double>> tile_coefficients;
  // In ascending order of offset.
  std::vector<PredictedBlock> blocks;
  TIDEMARK_FIELDS(predictor, tile_coefficients, blocks)
};

struct PredictedBatch {
  GridShape shape;
  std::vector<PredictedArray> arrays;
  size_t count_record_bytes() const;
  TIDEMARK_FIELDS(shape, arrays)
};

// Requires that `diffs` are applied to `window`, and have no superseded records. Omits the diffs of
// arrays without a predictor.
PredictedBatch encode_batch(const ArrayWindow& window, const StencilModel& model,
                            std::span<const WindowDiff> diffs);

// `window` equals the encoder's without the batch's diffs. Returns the bytes of the verified diffs
// by diff_index. Accepts malformed batches.
std::map<uint32_t, Bytes> decode_batch(ArrayWindow& window, const PredictedBatch& batch);

}  // namespace tidemark
