// Fits the coefficients of a predictor to samples of an array's changed words.
#pragma once

#include "stencil/codec/least_squares.h"
#include "stencil/codec/predictor.h"

namespace tidemark {

// Reads a window as numbers. Values whose products could overflow or underflow read as 0.
class GridReader {
 public:
  GridReader(const ArrayWindow& window, GridShape shape) : window_(window), shape_(shape) {}

  const ArrayWindow& get_window() const { return window_; }
  GridShape get_shape() const { return shape_; }
  double read_value(ArrayInput input, int64_t word_index) const;
  Column read_values(StencilTerm term, std::span<const int64_t> word_indices) const;
  // The indices of up to about `sample_count` changed words of `field` in `pages`, at random.
  std::vector<int64_t> sample_changed_words(uint8_t array, unsigned field,
                                            std::span<const int64_t> pages,
                                            size_t sample_count) const;

 private:
  double load_value(const std::byte* word) const;

  const ArrayWindow& window_;
  GridShape shape_;
};

class Regression {
 public:
  // Requires at least one sample.
  Regression(const GridReader& grid, uint8_t array, const FieldPredictor& predictor,
             std::span<const int64_t> samples);

  // The mean bit length of the residuals.
  double estimate_bits(const Column& coefficients) const;
  // One iteration of reweighted least squares, which approaches the minimum of estimate_bits().
  // Missing coefficients count as 0.
  Column refine_coefficients(Column coefficients) const;
  // The same from the start, by backward elimination. The features beyond `max_feature_count`, and
  // those that contribute little or only rounding errors, get the coefficient 0.
  Column select_coefficients(const Column& coefficients, size_t max_feature_count) const;

 private:
  Column compute_residuals(const Column& coefficients) const;
  Column compute_weights(const Column& residuals) const;
  Column add_solution(const LeastSquares& system, Column coefficients) const;

  // The first column is the constant term.
  std::vector<Column> columns_;
  Column target_;
  // One unit in the last place of the median sample.
  double min_residual_ = 0;
};

}  // namespace tidemark
