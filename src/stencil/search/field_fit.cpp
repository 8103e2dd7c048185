#include "stencil/search/field_fit.h"

#include <algorithm>
#include <cmath>

#include "stencil/search/shape_hints.h"

namespace tidemark {
namespace {

constexpr size_t kMaxFeatureCount = 12;
// Each input contributes up to 9 candidates, and a fit takes time for the square of their number.
constexpr size_t kMaxInputCount = 18;
constexpr int kFitIterationCount = 3;

std::vector<int32_t> list_offsets(GridShape shape, bool has_corners) {
  const auto row = static_cast<int32_t>(shape.stride);
  const int32_t cell = shape.field_count;
  if (row == 0) return {0, -cell, cell};
  if (!has_corners) return {0, -cell, cell, -row, row};
  return {0, -cell, cell, -row, row, cell - row, row - cell, -cell - row, row + cell};
}

// All fields of the predicted cell in all versions. Among too many, keeps the nearest fields.
std::vector<StencilTerm> list_inputs(const GridReader& grid, unsigned field,
                                     std::span<const uint8_t> earlier_arrays) {
  std::vector<StencilTerm> inputs;
  const auto add_fields = [&](ArrayInput input) {
    for (int32_t other = 0; other < grid.get_shape().field_count; ++other) {
      inputs.push_back({input, other - static_cast<int32_t>(field)});
    }
  };
  for (unsigned array = 0; array < grid.get_window().get_array_count(); ++array) {
    add_fields({static_cast<uint8_t>(array)});
  }
  for (const uint8_t array : earlier_arrays) add_fields({array, true});
  std::ranges::stable_sort(inputs, {}, [](StencilTerm input) { return std::abs(input.offset); });
  inputs.resize(std::min(inputs.size(), kMaxInputCount));
  return inputs;
}

// Input `index` relative to the earlier input that is nearest to it, if one is near.
StencilFeature find_relative_feature(const std::vector<StencilTerm>& inputs,
                                     const std::vector<Column>& values, size_t index) {
  StencilFeature feature{inputs[index], inputs[index], 0};
  double best_distance = measure_distance(values[index], 0, values[index]) - 2;
  for (size_t other = 0; other < index; ++other) {
    for (const int sign : {-1, 1}) {
      const double distance = measure_distance(values[index], sign, values[other]);
      if (distance >= best_distance) continue;
      best_distance = distance;
      feature = {inputs[index], inputs[other], static_cast<int8_t>(sign)};
    }
  }
  return feature;
}

FieldPredictor list_candidates(const GridReader& grid, uint8_t array,
                               const std::vector<StencilTerm>& inputs, bool has_corners,
                               std::span<const int64_t> samples) {
  const GridShape shape = grid.get_shape();
  const Column target = grid.read_values({{array, true}}, samples);
  std::vector<Column> values;
  Column distances;
  for (const StencilTerm input : inputs) {
    values.push_back(grid.read_values(input, samples));
    distances.push_back(measure_distance(target, -1, values.back()));
  }
  FieldPredictor predictor{inputs[std::ranges::min_element(distances) - distances.begin()]};
  for (size_t index = 0; index < inputs.size(); ++index) {
    const StencilFeature center = find_relative_feature(inputs, values, index);
    for (const int32_t offset : list_offsets(shape, has_corners)) {
      StencilFeature& feature = predictor.features.emplace_back(center);
      feature.first.offset += offset;
      if (center.sign != 0) {
        feature.second.offset += offset;
      } else if (offset != 0) {
        feature.sign = -1;
      }
    }
  }
  // The previous row has been decoded if it lies in earlier pages.
  for (const int32_t offset : list_offsets(shape, has_corners)) {
    if (!has_corners || offset > -shape.get_page_word_count()) continue;
    predictor.features.push_back(
        {{{array, true}, offset}, {predictor.base.input, predictor.base.offset + offset}, -1});
  }
  return predictor;
}

Column fit_coefficients(const Regression& regression, Column coefficients) {
  for (int iteration = 0; iteration < kFitIterationCount; ++iteration) {
    coefficients = regression.refine_coefficients(std::move(coefficients));
  }
  return coefficients;
}

}  // namespace

FieldFit fit_field(const GridReader& grid, uint8_t array, unsigned field,
                   std::span<const int64_t> pages, std::span<const uint8_t> earlier_arrays,
                   FitOptions options) {
  const std::vector<int64_t> samples =
      grid.sample_changed_words(array, field, pages, options.sample_count);
  if (samples.size() < options.sample_count / 2) return {{{{array}}, {}, {0}}};
  const FieldPredictor candidates = list_candidates(
      grid, array, list_inputs(grid, field, earlier_arrays), options.has_corners, samples);
  const Regression full(grid, array, candidates, samples);
  const Column coefficients =
      full.select_coefficients(fit_coefficients(full, {}), kMaxFeatureCount);

  FieldPredictor predictor{candidates.base, {}, {coefficients[0]}};
  for (size_t index = 1; index < coefficients.size(); ++index) {
    if (coefficients[index] == 0) continue;
    predictor.features.push_back(candidates.features[index - 1]);
    predictor.coefficients.push_back(coefficients[index]);
  }
  const Regression selected(grid, array, predictor, samples);
  predictor.coefficients = fit_coefficients(selected, predictor.coefficients);
  return {predictor, selected.estimate_bits(predictor.coefficients)};
}

}  // namespace tidemark
