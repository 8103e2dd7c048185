#include "diff/dispatch_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "stencil/codec/vector_math.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "diff/instruction_set.h"
#include "stencil/codec/vector_math.h"

HWY_BEFORE_NAMESPACE();
namespace tidemark::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

double sum_products(const double* first, const double* second, size_t count) {
  const hn::ScalableTag<double> tag;
  const size_t lane_count = hn::Lanes(tag);
  auto even = hn::Zero(tag);
  auto odd = hn::Zero(tag);
  size_t row = 0;
  for (; row + 2 * lane_count <= count; row += 2 * lane_count) {
    even = hn::MulAdd(hn::LoadU(tag, first + row), hn::LoadU(tag, second + row), even);
    odd = hn::MulAdd(hn::LoadU(tag, first + row + lane_count),
                     hn::LoadU(tag, second + row + lane_count), odd);
  }
  double sum = hn::GetLane(hn::SumOfLanes(tag, even + odd));
  for (; row < count; ++row) sum += first[row] * second[row];
  return sum;
}

void subtract_products(double* target, double factor, const double* source, size_t count) {
#pragma omp simd
  for (size_t row = 0; row < count; ++row) target[row] -= factor * source[row];
}

int64_t sum_sign_products(const uint64_t* signs, const uint64_t* masks, size_t word_count,
                          size_t lag) {
  const size_t skipped_count = lag / 64;
  const size_t shift = lag % 64;
  int64_t sum = 0;
#pragma omp simd reduction(+ : sum)
  for (size_t i = 0; i < word_count; ++i) {
    const size_t j = i + skipped_count;
    const uint64_t mask = masks[i] & (masks[j] >> shift | masks[j + 1] << 1 << (63 - shift));
    const uint64_t unequal = signs[i] ^ (signs[j] >> shift | signs[j + 1] << 1 << (63 - shift));
    sum += __builtin_popcountll(mask) - 2 * __builtin_popcountll(mask & unequal);
  }
  return sum;
}

}  // namespace
}  // namespace tidemark::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidemark {

double compute_dot_product(const Column& first, const Column& second) {
  return TIDEMARK_DISPATCH(sum_products)(first.data(), second.data(), first.size());
}

void subtract_multiple(Column& target, double factor, const Column& source) {
  TIDEMARK_DISPATCH(subtract_products)(target.data(), factor, source.data(), target.size());
}

int64_t correlate_signs(std::span<const uint64_t> signs, std::span<const uint64_t> masks,
                        size_t word_count, size_t lag) {
  return TIDEMARK_DISPATCH(sum_sign_products)(signs.data(), masks.data(), word_count, lag);
}

}  // namespace tidemark
#endif
