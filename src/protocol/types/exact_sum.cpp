#include "protocol/types/exact_sum.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

namespace tidemark {
namespace {

constexpr int kDigitBits = 32;
constexpr int64_t kDigitBase = int64_t{1} << kDigitBits;
constexpr int kLowestExponent = -1074;
constexpr int kFractionBits = 52;
// A double spans 2,098 bits, and the rest absorbs carries.
constexpr size_t kDigitCount = 72;

}  // namespace

// Keeps every digit in [-kDigitBase / 2, kDigitBase / 2) and stores no zero.
void ExactSum::add_digit(uint8_t position, int64_t value) {
  for (; value != 0; ++position) {
    auto entry =
        std::ranges::lower_bound(digits_, position, {}, &std::pair<uint8_t, int64_t>::first);
    if (entry == digits_.end() || entry->first != position)
      entry = digits_.insert(entry, {position, 0});
    int64_t& digit = entry->second;
    digit += value;
    value = (digit + kDigitBase / 2) >> kDigitBits;
    digit -= value * kDigitBase;
    if (digit == 0) digits_.erase(entry);
  }
}

void ExactSum::add_real(double value) {
  const auto bits = std::bit_cast<uint64_t>(value);
  const auto exponent = static_cast<unsigned>((bits >> kFractionBits) & 0x7ff);
  uint64_t significand = bits & ((uint64_t{1} << kFractionBits) - 1);
  if (exponent != 0) significand |= uint64_t{1} << kFractionBits;
  const unsigned shift = exponent == 0 ? 0 : exponent - 1;
  __uint128_t magnitude = __uint128_t{significand} << (shift % kDigitBits);
  for (auto position = static_cast<uint8_t>(shift / kDigitBits); magnitude != 0;
       magnitude >>= kDigitBits, ++position) {
    const auto digit = static_cast<int64_t>(magnitude % kDigitBase);
    add_digit(position, std::signbit(value) ? -digit : digit);
  }
}

double ExactSum::round_to_real() const {
  if (digits_.empty()) return 0;
  // The highest digit outweighs all below it.
  const int64_t sign = digits_.back().second < 0 ? -1 : 1;
  std::array<int64_t, kDigitCount> magnitude{};
  for (const auto& [position, digit] : digits_) magnitude.at(position) = sign * digit;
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

void ExactSum::add_integer(int64_t value) {
  add_digit(0, value % kDigitBase);
  add_digit(1, value / kDigitBase);
}

void ExactSum::add_sum(const ExactSum& other) {
  for (const auto& [position, digit] : other.digits_) add_digit(position, digit);
}

std::optional<int64_t> ExactSum::convert_to_integer() const {
  __int128_t total = 0;
  for (const auto& [position, digit] : digits_) {
    if (position > 2) return std::nullopt;
    total += digit * (__int128_t{1} << (kDigitBits * position));
  }
  if (total < INT64_MIN || total > INT64_MAX) return std::nullopt;
  return static_cast<int64_t>(total);
}

}  // namespace tidemark
