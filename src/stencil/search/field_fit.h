// Selects the features and coefficients that predict one field of one array.
#pragma once

#include "stencil/codec/regression.h"

namespace tidemark {

struct FitOptions {
  size_t sample_count = 0;
  // Whether the diagonal neighbours and the new values of the previous row are candidates.
  bool has_corners = true;
};

struct FieldFit {
  FieldPredictor predictor;
  // The estimated bits of a residual, or 0 if the field has too few changed words for a fit. It is
  // then predicted by its twin.
  double bit_count = 0;
};

// The inputs are all committed arrays, and the new values of `earlier_arrays`. `pages` are changed
// pages of `array`.
FieldFit fit_field(const GridReader& grid, uint8_t array, unsigned field,
                   std::span<const int64_t> pages, std::span<const uint8_t> earlier_arrays,
                   FitOptions options);

}  // namespace tidemark
