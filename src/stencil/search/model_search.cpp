#include "stencil/search/model_search.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "stencil/search/field_fit.h"
#include "stencil/search/shape_hints.h"

namespace tidemark {
namespace {

// The searches for the stride and for the order compare many fits, and use fewer samples for each.
constexpr FitOptions kSelectionOptions{1200};
constexpr FitOptions kOrderOptions{600};
constexpr FitOptions kStrideOptions{400, false};
constexpr size_t kMaxStrideArrayCount = 3;
constexpr size_t kMarginDivisor = 4;

struct ArrayFit {
  ArrayPredictor predictor;
  // Proportional to the estimated size of the array's residuals.
  double bit_count = 0;
};

// Near the ends of a window the new values of neighbouring rows are missing, which would hide an
// exact relation.
std::vector<int64_t> list_inner_pages(const ArrayWindow& window, uint8_t array) {
  const std::vector<int64_t> pages = window.list_changed_pages(array);
  const auto margin = static_cast<ptrdiff_t>(pages.size() / kMarginDivisor);
  return {pages.begin() + margin, pages.end() - margin};
}

class ModelSearch {
 public:
  ModelSearch(const ArrayWindow& window, std::stop_token stop_token)
      : window_(window), stop_token_(std::move(stop_token)) {
    for (unsigned index = 0; index < window.get_array_count(); ++index) {
      const auto array = static_cast<uint8_t>(index);
      const std::vector<int64_t>& pages =
          inner_pages_.emplace_back(list_inner_pages(window, array));
      const size_t sample_count = kStrideOptions.sample_count;
      if (GridReader(window, {}).sample_changed_words(array, 0, pages, sample_count).size() >=
          sample_count) {
        arrays_.push_back(array);
      }
    }
    std::ranges::stable_sort(arrays_, std::greater(),
                             [&](uint8_t array) { return inner_pages_[array].size(); });
  }

  StencilModel build_model(uint32_t known_stride) {
    if (arrays_.empty()) return {};
    shape_.is_single_precision = has_single_precision_words(window_, arrays_.front());
    shape_.field_count = find_field_count({window_, shape_}, arrays_.front());
    select_stride(known_stride);
    order_arrays();
    StencilModel model{shape_};
    for (size_t index = 0; index < arrays_.size(); ++index) {
      model.predictors.push_back(
          fit_array(arrays_[index], {arrays_.data(), index}, kSelectionOptions).predictor);
    }
    return model;
  }

 private:
  ArrayFit fit_array(uint8_t array, std::span<const uint8_t> earlier_arrays,
                     FitOptions options) const {
    std::span<const int64_t> pages;
    if (!stop_token_.stop_requested()) pages = inner_pages_[array];
    ArrayFit fit{{array}};
    for (unsigned field = 0; field < shape_.field_count; ++field) {
      FieldFit field_fit =
          fit_field({window_, shape_}, array, field, pages, earlier_arrays, options);
      fit.predictor.fields.push_back(std::move(field_fit.predictor));
      fit.bit_count += field_fit.bit_count * static_cast<double>(pages.size());
    }
    return fit;
  }

  // Selects the stride that predicts best among `known_stride`, and those near a correlated lag or
  // near half of one.
  void select_stride(uint32_t known_stride) {
    const std::span arrays(arrays_.data(), std::min(arrays_.size(), kMaxStrideArrayCount));
    const uint32_t cell = shape_.field_count;
    std::set<uint32_t> strides{0, known_stride / cell * cell};
    for (const uint8_t array : arrays) {
      const uint32_t lag = find_correlated_lag({window_, shape_}, array);
      if (lag == 0) continue;
      for (const uint32_t stride : {lag, lag / cell / 2 * cell}) {
        strides.insert({stride - cell, stride, stride + cell});
      }
    }
    std::pair<double, uint32_t> best{HUGE_VAL, 0};
    for (const uint32_t stride : strides) {
      shape_.stride = stride;
      double bit_count = 0;
      for (const uint8_t array : arrays)
        bit_count += fit_array(array, {}, kStrideOptions).bit_count;
      best = std::min(best, {bit_count, stride});
    }
    shape_.stride = best.second;
  }

  // Repeatedly moves to the end the array that gains most from the new values of the others.
  void order_arrays() {
    if (arrays_.size() == 1) return;
    std::map<uint8_t, double> independent_bit_counts;
    for (const uint8_t array : arrays_) {
      independent_bit_counts[array] = fit_array(array, {}, kOrderOptions).bit_count;
    }
    for (size_t count = arrays_.size(); count > 1; --count) {
      std::pair<double, size_t> best{-HUGE_VAL, 0};
      for (size_t index = 0; index < count; ++index) {
        std::vector<uint8_t> others(arrays_.data(), arrays_.data() + count);
        std::erase(others, arrays_[index]);
        const double gain = independent_bit_counts[arrays_[index]] -
                            fit_array(arrays_[index], others, kOrderOptions).bit_count;
        if (gain > best.first) best = {gain, index};
      }
      std::swap(arrays_[best.second], arrays_[count - 1]);
    }
  }

  const ArrayWindow& window_;
  std::stop_token stop_token_;
  // Indexed by array.
  std::vector<std::vector<int64_t>> inner_pages_;
  // The arrays with enough changed words: first by descending size, and then in the model's order.
  std::vector<uint8_t> arrays_;
  GridShape shape_;
};

}  // namespace

StencilModel search_model(const ArrayWindow& window, uint32_t known_stride,
                          const std::stop_token& stop_token) {
  return ModelSearch(window, stop_token).build_model(known_stride);
}

}  // namespace tidemark
