#include "stencil/codec/regression.h"

#include <algorithm>
#include <bit>
#include <cfloat>
#include <cmath>
#include <random>
#include <utility>

#include "diff/unaligned.h"

namespace tidemark {
namespace {

constexpr double kMaxMagnitude = 1e100;
constexpr double kMinMagnitude = 1e-100;
// Adjacent samples share their cache lines.
constexpr int64_t kSampleRunLength = 4;
constexpr size_t kMaxAttemptsPerSample = 4;
// A feature that lowers the squared error by less saves only 0.04 bits per word.
constexpr double kMinRelativeGain = 0.05;

double compute_median_magnitude(Column values) {
  for (double& value : values) value = std::abs(value);
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

double GridReader::load_value(const std::byte* word) const {
  const double value =
      shape_.is_single_precision ? load_unaligned<float>(word) : load_unaligned<double>(word);
  return std::abs(value) >= kMinMagnitude && std::abs(value) <= kMaxMagnitude ? value : 0;
}

double GridReader::read_value(ArrayInput input, int64_t word_index) const {
  const size_t offset = static_cast<size_t>(word_index) * shape_.get_word_size();
  if (word_index < 0) return 0;
  return load_value(window_.get_page(input, static_cast<int64_t>(offset / kPageSize)) +
                    offset % kPageSize);
}

// Finds all addresses first, so that the cache misses overlap.
Column GridReader::read_values(StencilTerm term, std::span<const int64_t> word_indices) const {
  std::vector<const std::byte*> words(word_indices.size());
  int64_t page_index = INT64_MIN;
  const std::byte* page = nullptr;
  for (size_t row = 0; row < words.size(); ++row) {
    const int64_t offset =
        (word_indices[row] + term.offset) * static_cast<int64_t>(shape_.get_word_size());
    const int64_t index = offset >> std::countr_zero(kPageSize);
    if (std::exchange(page_index, index) != index) page = window_.get_page(term.input, index);
    words[row] = page + static_cast<size_t>(offset) % kPageSize;
    __builtin_prefetch(words[row]);
  }
  Column values(words.size());
  for (size_t row = 0; row < values.size(); ++row) values[row] = load_value(words[row]);
  return values;
}

std::vector<int64_t> GridReader::sample_changed_words(uint8_t array, unsigned field,
                                                      std::span<const int64_t> pages,
                                                      size_t sample_count) const {
  std::minstd_rand generator(static_cast<uint32_t>(pages.size()));
  const int64_t page_word_count = shape_.get_page_word_count();
  const int64_t step = shape_.field_count;
  const int64_t start_count = page_word_count / step - kSampleRunLength + 1;
  std::vector<int64_t> samples;
  for (size_t attempt = 0; !pages.empty() && attempt < kMaxAttemptsPerSample * sample_count &&
                           samples.size() < sample_count;
       ++attempt) {
    const int64_t page_index = pages[generator() % pages.size()];
    const int64_t first = page_index * page_word_count + shape_.get_first_word(page_index, field) +
                          static_cast<int64_t>(generator()) % start_count * step;
    for (int64_t index = first; index < first + kSampleRunLength * step; index += step) {
      if (read_value({array, true}, index) != read_value({array}, index)) samples.push_back(index);
    }
  }
  return samples;
}

Regression::Regression(const GridReader& grid, uint8_t array, const FieldPredictor& predictor,
                       std::span<const int64_t> samples)
    : target_(grid.read_values({{array, true}}, samples)) {
  const double epsilon = grid.get_shape().is_single_precision ? FLT_EPSILON : DBL_EPSILON;
  min_residual_ = std::max(compute_median_magnitude(target_), kMinMagnitude) * epsilon;
  subtract_multiple(target_, 1, grid.read_values(predictor.base, samples));
  columns_.emplace_back(samples.size(), 1.0);
  for (const StencilFeature& feature : predictor.features) {
    columns_.push_back(grid.read_values(feature.first, samples));
    subtract_multiple(columns_.back(), -feature.sign, grid.read_values(feature.second, samples));
  }
}

Column Regression::compute_residuals(const Column& coefficients) const {
  Column residuals = target_;
  for (size_t index = 0; index < coefficients.size(); ++index) {
    subtract_multiple(residuals, coefficients[index], columns_[index]);
  }
  // The coefficients of an almost singular system can overflow.
  for (double& residual : residuals) {
    residual = std::abs(residual) <= kMaxMagnitude ? residual : kMaxMagnitude;
  }
  return residuals;
}

// These weights make least squares approximate the minimum of the sum of log|residual|.
Column Regression::compute_weights(const Column& residuals) const {
  const double scale = std::max(2 * compute_median_magnitude(residuals), min_residual_);
  Column weights = residuals;
  for (double& weight : weights) weight = scale / std::max(std::abs(weight), scale);
  return weights;
}

double Regression::estimate_bits(const Column& coefficients) const {
  double bit_count = 0;
  for (const double residual : compute_residuals(coefficients)) {
    bit_count += std::log2(1 + std::abs(residual) / min_residual_);
  }
  return bit_count / static_cast<double>(target_.size());
}

Column Regression::add_solution(const LeastSquares& system, Column coefficients) const {
  coefficients.resize(columns_.size());
  const Column solution = system.solve_system();
  for (size_t index = 0; index < solution.size(); ++index) {
    coefficients[system.get_column_indices()[index]] += solution[index];
  }
  return coefficients;
}

Column Regression::refine_coefficients(Column coefficients) const {
  const Column residuals = compute_residuals(coefficients);
  return add_solution({columns_, residuals, compute_weights(residuals)}, std::move(coefficients));
}

Column Regression::select_coefficients(const Column& coefficients, size_t max_feature_count) const {
  LeastSquares system(columns_, target_, compute_weights(compute_residuals(coefficients)));
  while (system.get_column_indices().size() > 1) {
    const Column costs = system.compute_removal_costs();
    const auto cheapest = std::min_element(costs.begin() + 1, costs.end());
    const bool is_negligible = *cheapest < std::max(16 * min_residual_ * min_residual_,
                                                    kMinRelativeGain * system.get_squared_error());
    if (costs.size() <= max_feature_count + 1 && !is_negligible) break;
    system.remove_column(cheapest - costs.begin());
  }
  return add_solution(system, {});
}

}  // namespace tidemark
