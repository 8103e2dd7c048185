#pragma once

#include <map>

#include "stencil/codec/predictor.h"

namespace tidemark {

// The lowest and the highest distance, in blocks, from a predicted block to one that it reads.
struct BlockDistances {
  int64_t min = 0;
  int64_t max = 0;
};

// How a batch covers one predicted array.
struct ArraySchedule {
  uint8_t array = 0;
  // The array's part of a batch starts this many blocks before the first array's. The new values
  // that it reads are then in the same batch or an earlier one.
  int64_t lag = 0;
  std::map<ArrayInput, BlockDistances> inputs;
};

// A model whose arrays are regions of equal size.
struct RegionModel {
  RegionModel(std::vector<BlockId> region_blocks, StencilModel stencil_model);

  // The first block of each array.
  std::vector<BlockId> regions;
  StencilModel model;
  // In the order of the predictors.
  std::vector<ArraySchedule> schedules;

  bool predicts_region(BlockId region) const;
};

}  // namespace tidemark
