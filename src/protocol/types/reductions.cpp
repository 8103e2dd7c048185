#include "protocol/types/reductions.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

namespace tidemark {
namespace {

constexpr int kDigitBits = 32;
constexpr int64_t kDigitBase = int64_t{1} << kDigitBits;
constexpr int kLowestExponent = -1074;
constexpr int kFractionBits = 52;
// A double spans 2,098 bits, and the rest absorbs carries.
constexpr size_t kDigitCount = 72;

// Keeps every digit in [-kDigitBase / 2, kDigitBase / 2) and stores no zero. So no number of
// additions overflows, and equal sums have equal digits, whose hash a replay compares.
void add_digit(SumDigits& digits, uint8_t position, int64_t value) {
  for (; value != 0; ++position) {
    auto entry = std::ranges::lower_bound(digits, position, {}, &SumDigits::value_type::first);
    if (entry == digits.end() || entry->first != position)
      entry = digits.insert(entry, {position, 0});
    int64_t& digit = entry->second;
    digit += value;
    value = (digit + kDigitBase / 2) >> kDigitBits;
    digit -= value * kDigitBase;
    if (digit == 0) digits.erase(entry);
  }
}

void add_finite(SumDigits& digits, double value) {
  const auto bits = std::bit_cast<uint64_t>(value);
  const auto exponent = static_cast<unsigned>((bits >> kFractionBits) & 0x7ff);
  uint64_t significand = bits & ((uint64_t{1} << kFractionBits) - 1);
  if (exponent != 0) significand |= uint64_t{1} << kFractionBits;
  const unsigned shift = exponent == 0 ? 0 : exponent - 1;
  __uint128_t magnitude = __uint128_t{significand} << (shift % kDigitBits);
  for (auto position = static_cast<uint8_t>(shift / kDigitBits); magnitude != 0;
       magnitude >>= kDigitBits, ++position) {
    const auto digit = static_cast<int64_t>(magnitude % kDigitBase);
    add_digit(digits, position, std::signbit(value) ? -digit : digit);
  }
}

double round_sum(const SumDigits& digits) {
  if (digits.empty()) return 0;
  // The highest digit outweighs all below it.
  const int64_t sign = digits.back().second < 0 ? -1 : 1;
  std::array<int64_t, kDigitCount> magnitude{};
  for (const auto& [position, digit] : digits) magnitude.at(position) = sign * digit;
  size_t top = 0;
  for (size_t position = 0; position + 1 < kDigitCount; ++position) {
    if (magnitude[position] < 0) {
      magnitude[position] += kDigitBase;
      --magnitude[position + 1];
    }
    if (magnitude[position] != 0) top = position;
  }
  // Three digits hold more than 54 bits, so their lowest bit can stand for all digits below them.
  const size_t lowest = top < 2 ? 0 : top - 2;
  __uint128_t leading = 0;
  for (size_t position = 0; position <= top; ++position) {
    leading |= position < lowest
                   ? __uint128_t{magnitude[position] != 0}
                   : __uint128_t(magnitude[position]) << (kDigitBits * (position - lowest));
  }
  return std::ldexp(static_cast<double>(sign) * static_cast<double>(leading),
                    kLowestExponent + kDigitBits * static_cast<int>(lowest));
}

bool is_less(double first, double second) {
  return first < second || (first == second && std::signbit(first));
}

}  // namespace

double get_identity(ReductionOperation operation) {
  if (operation == ReductionOperation::sum) return 0;
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  return operation == ReductionOperation::minimum ? kInfinity : -kInfinity;
}

Reductions::Partial& Reductions::combine_value(ReductionKey key, double value) {
  auto entry = std::ranges::lower_bound(partials_, key, {}, &Partial::key);
  if (entry == partials_.end() || entry->key != key) {
    entry = partials_.insert(entry, {key, get_identity(key.operation)});
  }
  Partial& partial = *entry;
  if (key.operation == ReductionOperation::sum) {
    if (!std::isfinite(value)) partial.value += value;
  } else if (key.operation == ReductionOperation::minimum ? is_less(value, partial.value)
                                                          : is_less(partial.value, value)) {
    partial.value = value;
  }
  if (std::isnan(value) || std::isnan(partial.value)) {
    partial.value = std::numeric_limits<double>::quiet_NaN();
  }
  return partial;
}

void Reductions::add_value(ReductionKey key, double value) {
  Partial& partial = combine_value(key, value);
  if (key.operation == ReductionOperation::sum && std::isfinite(value)) {
    add_finite(partial.digits, value);
  }
}

void Reductions::merge_values(const Reductions& other) {
  if (partials_.empty()) {
    partials_ = other.partials_;
    return;
  }
  for (const Partial& other_partial : other.partials_) {
    Partial& partial = combine_value(other_partial.key, other_partial.value);
    for (const auto& [position, digit] : other_partial.digits) {
      add_digit(partial.digits, position, digit);
    }
  }
}

ReductionResults Reductions::compute_results() const {
  ReductionResults results;
  for (const auto& [key, value, digits] : partials_) {
    const bool is_finite_sum = key.operation == ReductionOperation::sum && value == 0;
    results.emplace_hint(results.end(), key, is_finite_sum ? round_sum(digits) : value);
  }
  return results;
}

}  // namespace tidemark
