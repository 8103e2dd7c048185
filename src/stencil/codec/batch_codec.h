// Encodes the diffs of a window again, with a prediction in place of each page's twin.
//
// The decoder returns the bytes of the original diffs, and only those that have the original's
// hash. If its committed pages differ from the encoder's, it therefore loses diffs but never
// returns a wrong one.
#pragma once

#include <map>

#include "stencil/codec/predictor.h"

namespace tidemark {

// By the index of a range of columns * GridShape::field_count + field.
using TileCoefficients = std::map<uint32_t, std::vector<double>>;

struct PredictedBlock {
  ArrayBlock location;
  PageMask pages = 0;
  uint64_t original_hash = 0;
  // They replace the predictor's, in this block and the array's later ones.
  TileCoefficients tile_coefficients;
  Bytes records;
  TIDEMARK_FIELDS(location, pages, original_hash, tile_coefficients, records)
};

struct PredictedBatch {
  StencilModel model;
  std::vector<PredictedBlock> blocks;
  size_t count_record_bytes() const;
  TIDEMARK_FIELDS(model, blocks)
};

// Applies each of `diffs` to `window` and encodes it, so it is predicted from the earlier ones.
// Requires that they have no superseded records, and that `model` predicts their arrays.
PredictedBatch encode_batch(ArrayWindow& window, const StencilModel& model,
                            std::span<const WindowDiff> diffs);

// `window` equals the encoder's before the batch. Returns the bytes of the verified diffs by their
// index. Accepts malformed batches.
std::map<uint32_t, Bytes> decode_batch(ArrayWindow& window, const PredictedBatch& batch);

}  // namespace tidemark
