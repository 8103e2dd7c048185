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

using WordTag = hn::CappedTag<uint64_t, 8>;

unsigned compare_words(const uint64_t* first, const uint64_t* second, WordMask& mask) {
  const WordTag tag;
  unsigned count = 0;
  for (uint8_t& bits : mask) {
    unsigned line_bits = 0;
    for (size_t lane = 0; lane < 8; lane += hn::Lanes(tag)) {
      std::array<uint8_t, 8> lane_bits{};
      hn::StoreMaskBits(tag, hn::LoadU(tag, first + lane) == hn::LoadU(tag, second + lane),
                        lane_bits.data());
      line_bits |= lane_bits[0] << lane;
    }
    bits = line_bits;
    count += __builtin_popcount(line_bits);
    first += 8;
    second += 8;
  }
  return count;
}

void blend_words(const WordMask& mask, const uint64_t* source, uint64_t* target) {
  const WordTag tag;
  for (const uint8_t bits : mask) {
    for (size_t lane = 0; lane < 8; lane += hn::Lanes(tag)) {
      const std::array<uint8_t, 8> lane_bits{static_cast<uint8_t>(bits >> lane)};
      const auto is_copied = hn::LoadMaskBits(tag, lane_bits.data());
      hn::StoreU(
          hn::IfThenElse(is_copied, hn::LoadU(tag, source + lane), hn::LoadU(tag, target + lane)),
          tag, target + lane);
    }
    source += 8;
    target += 8;
  }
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

unsigned find_equal_words(const std::byte* first, const std::byte* second, WordMask& mask) {
  return TIDEMARK_DISPATCH(compare_words)(reinterpret_cast<const uint64_t*>(first),
                                          reinterpret_cast<const uint64_t*>(second), mask);
}

void copy_words(const WordMask& mask, const std::byte* source_page, std::byte* target_page) {
  TIDEMARK_DISPATCH(blend_words)
  (mask, reinterpret_cast<const uint64_t*>(source_page), reinterpret_cast<uint64_t*>(target_page));
}

int64_t correlate_signs(std::span<const uint64_t> signs, std::span<const uint64_t> masks,
                        size_t word_count, size_t lag) {
  return TIDEMARK_DISPATCH(sum_sign_products)(signs.data(), masks.data(), word_count, lag);
}

}  // namespace tidemark
#endif
