// The compiler vectorizes these loops for each target. Every word has the same sequence of IEEE 754
// operations for any vector width, and none of them is fused.
#include "diff/dispatch_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "stencil/codec/predictor.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include <cmath>

#include "diff/float_environment.h"
#include "diff/instruction_set.h"
#include "stencil/codec/predictor.h"

HWY_BEFORE_NAMESPACE();
namespace tidemark::HWY_NAMESPACE {
namespace {

// Features that one pass over a page adds. Their cache misses overlap.
constexpr size_t kPassFeatureCount = 4;

template <class Real, bool kHasStructures>
class FieldPrediction {
 public:
  static HWY_NOINLINE void predict_words(const ArrayWindow& window, GridShape shape,
                                         const FieldPredictor& predictor,
                                         std::span<const double> coefficients, int64_t page_index,
                                         unsigned field, std::byte* output) {
    FieldPrediction prediction(window, shape, page_index, field, coefficients[0]);
    for (size_t index = 0; index < predictor.features.size(); index += kPassFeatureCount) {
      const StencilFeature* features = &predictor.features[index];
      const double* factors = &coefficients[index + 1];
      switch (predictor.features.size() - index) {
        case 1:
          prediction.add_features<1>(features, factors);
          break;
        case 2:
          prediction.add_features<2>(features, factors);
          break;
        case 3:
          prediction.add_features<3>(features, factors);
          break;
        default:
          prediction.add_features<kPassFeatureCount>(features, factors);
      }
    }
    prediction.write_words(predictor.base, output);
  }

 private:
  static constexpr int64_t kPageWordCount = kPageSize / sizeof(Real);

  FieldPrediction(const ArrayWindow& window, GridShape shape, int64_t page_index, unsigned field,
                  double constant)
      : window_(window),
        page_index_(page_index),
        field_count_(shape.field_count),
        first_word_(kHasStructures ? shape.get_first_word(page_index, field) : 0) {
    std::fill_n(sums_.begin(), count_words(), constant);
  }

  int64_t get_step() const { return kHasStructures ? field_count_ : 1; }
  int64_t count_words() const {
    return kHasStructures ? (kPageWordCount - first_word_ + field_count_ - 1) / field_count_
                          : kPageWordCount;
  }

  const Real* read_term(StencilTerm term, size_t buffer_index) {
    const int64_t offset = (page_index_ * kPageWordCount + term.offset) * int64_t{sizeof(Real)};
    return reinterpret_cast<const Real*>(
               window_.read_bytes(term.input, offset, buffers_[buffer_index])) +
           first_word_;
  }

  template <size_t kCount>
  void add_features(const StencilFeature* features, const double* coefficients) {
    std::array<const Real*, kCount> first;
    std::array<const Real*, kCount> second;
    std::array<double, kCount> signs;
    std::array<double, kCount> factors;
    for (size_t k = 0; k < kCount; ++k) {
      first[k] = read_term(features[k].first, 2 * k);
      second[k] = read_term(features[k].second, 2 * k + 1);
      signs[k] = features[k].sign;
      factors[k] = coefficients[k];
    }
    const int64_t step = get_step();
    const int64_t word_count = count_words();
#pragma omp simd
    for (int64_t i = 0; i < word_count; ++i) {
      double sum = sums_[i];
      HWY_UNROLL(4)
      for (size_t k = 0; k < kCount; ++k) {
        sum += factors[k] * (first[k][i * step] + signs[k] * second[k][i * step]);
      }
      sums_[i] = sum;
    }
  }

  void write_words(StencilTerm base_term, std::byte* output) {
    const Real* base = read_term(base_term, 0);
    Real* words = reinterpret_cast<Real*>(output) + first_word_;
    const int64_t step = get_step();
    const int64_t word_count = count_words();
#pragma omp simd
    for (int64_t i = 0; i < word_count; ++i) {
      const auto word = static_cast<Real>(base[i * step] + sums_[i]);
      // The payload of a NaN depends on the processor.
      words[i * step] = std::isnan(word) ? 0 : word;
    }
  }

  alignas(64) std::array<double, kPageWordCount> sums_;
  alignas(64) std::array<PageBuffer, 2 * kPassFeatureCount> buffers_;
  const ArrayWindow& window_;
  int64_t page_index_;
  int64_t field_count_;
  int64_t first_word_;
};

auto select_word_predictor(GridShape shape) {
  if (shape.field_count == 1) {
    return shape.is_single_precision ? FieldPrediction<float, false>::predict_words
                                     : FieldPrediction<double, false>::predict_words;
  }
  return shape.is_single_precision ? FieldPrediction<float, true>::predict_words
                                   : FieldPrediction<double, true>::predict_words;
}

}  // namespace
}  // namespace tidemark::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidemark {

void predict_field(const ArrayWindow& window, GridShape shape, const FieldPredictor& predictor,
                   std::span<const double> coefficients, int64_t page_index, unsigned field,
                   std::byte* output) {
  const DefaultFloatEnvironment environment;
  const auto predict_words = TIDEMARK_DISPATCH(select_word_predictor)(shape);
  predict_words(window, shape, predictor, coefficients, page_index, field, output);
}

}  // namespace tidemark
#endif
