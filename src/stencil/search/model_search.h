#pragma once

#include <stop_token>

#include "stencil/codec/predictor.h"

namespace tidemark {

// Finds the shape of the grid, the order of the changed arrays, and the features of each. Arrays
// with few changed words get no predictor. `known_stride` is a candidate from an earlier search, or
// 0. Takes up to about a second, or soon returns a poor model once `stop_token` requests a stop.
StencilModel search_model(const ArrayWindow& window, uint32_t known_stride,
                          const std::stop_token& stop_token = {});

}  // namespace tidemark
