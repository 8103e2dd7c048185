#include "protocol/types/exact_sum.h"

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

// The upper 16 bits of the word of a double with digits. A byte each for the position of the lowest
// digit and for the number of digits follows, and then that digit.
constexpr uint64_t kDigitTag = 0x7ff4;
constexpr int kTagShift = 48;
constexpr int kPositionShift = 40;
constexpr uint64_t kWideInteger = uint64_t{1} << 63;
constexpr int kIntegerDigitCount = 4;

double to_real(uint64_t word) { return std::bit_cast<double>(word); }
bool has_digits(uint64_t word) { return word >> kTagShift == kDigitTag; }
bool is_finite_sum(uint64_t word) { return has_digits(word) || std::isfinite(to_real(word)); }

uint64_t normalize_term(double value) {
  if (std::isnan(value)) return std::bit_cast<uint64_t>(std::numeric_limits<double>::quiet_NaN());
  return value == 0 ? 0 : std::bit_cast<uint64_t>(value);
}

// Reads the sums in their order, and then zeros.
class SumReader {
 public:
  explicit SumReader(const ExactSums& sums) : sums_(sums) {}

  uint64_t read_word() { return word_index_ < sums_.words.size() ? sums_.words[word_index_++] : 0; }
  int32_t read_digit() { return sums_.digits.at(digit_index_++); }
  __int128_t read_integer() {
    const uint64_t word = read_word();
    if (word != kWideInteger) return static_cast<int64_t>(word);
    __uint128_t value = 0;
    for (int index = 0; index < kIntegerDigitCount; ++index)
      value |= __uint128_t{static_cast<uint32_t>(read_digit())} << (kDigitBits * index);
    return static_cast<__int128_t>(value);
  }

 private:
  const ExactSums& sums_;
  size_t word_index_ = 0;
  size_t digit_index_ = 0;
};

// One sum of finite doubles, as signed digits. The unit of position 0 is 2^-1074.
class Accumulator {
 public:
  // Ignores a term that is not finite.
  void add_word(uint64_t word, SumReader& reader) {
    if (has_digits(word)) {
      const size_t position = static_cast<uint8_t>(word >> kPositionShift);
      const size_t count = static_cast<uint8_t>(word >> kDigitBits);
      for (size_t index = 0; index < count; ++index)
        add_digit(position + index, index == 0 ? static_cast<int32_t>(word) : reader.read_digit());
    } else if (word != 0 && std::isfinite(to_real(word))) {
      add_term(word);
    }
  }

  // These two leave the sum zero.
  uint64_t take_word(std::vector<int32_t>& digits) {
    propagate_carries();
    uint64_t word = kDigitTag << kTagShift;
    if (begin_ < end_) {
      word |= uint64_t{begin_} << kPositionShift | uint64_t{end_ - begin_} << kDigitBits |
              static_cast<uint32_t>(digits_[begin_]);
      for (size_t position = begin_ + 1; position < end_; ++position)
        digits.push_back(static_cast<int32_t>(digits_[position]));
    }
    clear_digits();
    return word;
  }

  double take_rounded_sum() {
    propagate_carries();
    const double sum = begin_ < end_ ? round_digits() : 0;
    clear_digits();
    return sum;
  }

  void clear_digits() {
    for (size_t position = begin_; position < end_; ++position) digits_[position] = 0;
    begin_ = kDigitCount;
    end_ = 0;
  }

 private:
  void add_digit(size_t position, int64_t value) {
    digits_.at(position) += value;
    begin_ = std::min(begin_, position);
    end_ = std::max(end_, position + 1);
  }

  void add_term(uint64_t bits) {
    const auto exponent = static_cast<unsigned>((bits >> kFractionBits) & 0x7ff);
    uint64_t significand = bits & ((uint64_t{1} << kFractionBits) - 1);
    if (exponent != 0) significand |= uint64_t{1} << kFractionBits;
    const unsigned shift = exponent == 0 ? 0 : exponent - 1;
    const int64_t sign = std::signbit(to_real(bits)) ? -1 : 1;
    const __uint128_t magnitude = __uint128_t{significand} << (shift % kDigitBits);
    for (unsigned index = 0; index < 3; ++index) {
      add_digit(shift / kDigitBits + index,
                sign * static_cast<uint32_t>(magnitude >> (kDigitBits * index)));
    }
  }

  // Brings every digit into the range of int32_t, and omits the zeros at both ends.
  void propagate_carries() {
    for (size_t position = begin_; position < end_; ++position) {
      const int64_t carry = (digits_[position] + kDigitBase / 2) >> kDigitBits;
      digits_[position] -= carry * kDigitBase;
      if (carry != 0) add_digit(position + 1, carry);
    }
    while (begin_ < end_ && digits_[end_ - 1] == 0) --end_;
    while (begin_ < end_ && digits_[begin_] == 0) ++begin_;
  }

  // Replaces the digits with those of the magnitude.
  double round_digits() {
    // The highest digit outweighs all below it.
    const int64_t sign = digits_[end_ - 1] < 0 ? -1 : 1;
    size_t top = begin_;
    int64_t borrow = 0;
    for (size_t position = begin_; position < end_; ++position) {
      const int64_t digit = sign * digits_[position] - borrow;
      borrow = digit < 0 ? 1 : 0;
      digits_[position] = digit + borrow * kDigitBase;
      if (digits_[position] != 0) top = position;
    }
    // Three digits hold more than 54 bits, so their lowest bit can stand for all digits below them.
    const size_t lowest = top < 2 ? 0 : top - 2;
    __uint128_t leading = 0;
    for (size_t position = begin_; position <= top; ++position) {
      leading |= position < lowest
                     ? __uint128_t{digits_[position] != 0}
                     : __uint128_t(digits_[position]) << (kDigitBits * (position - lowest));
    }
    return std::ldexp(static_cast<double>(sign) * static_cast<double>(leading),
                      kLowestExponent + kDigitBits * static_cast<int>(lowest));
  }

  std::array<int64_t, kDigitCount> digits_{};
  // The digits outside this range are zero.
  size_t begin_ = kDigitCount;
  size_t end_ = 0;
};

bool is_in_word_range(__int128_t value) { return value >= INT64_MIN && value <= INT64_MAX; }

uint64_t encode_integer(__int128_t value, std::vector<int32_t>& digits) {
  if (is_in_word_range(value) && value != INT64_MIN) return static_cast<uint64_t>(value);
  for (int index = 0; index < kIntegerDigitCount; ++index)
    digits.push_back(static_cast<int32_t>(value >> (kDigitBits * index)));
  return kWideInteger;
}

// Calls compute_word(digits) for each of `count` sums.
template <class Function>
ExactSums build_sums(size_t count, Function compute_word) {
  std::vector<uint64_t> words(count);
  std::vector<int32_t> digits;
  for (uint64_t& word : words) word = compute_word(digits);
  return {std::move(words), std::move(digits)};
}

}  // namespace

ExactSums create_real_sums(const SharedArray<uint64_t>& terms) {
  const uint64_t* term = terms.begin();
  return build_sums(terms.size(), [&](auto&) { return normalize_term(to_real(*term++)); });
}

ExactSums create_integer_sums(const SharedArray<uint64_t>& terms) {
  const uint64_t* term = terms.begin();
  return build_sums(terms.size(), [&](auto& digits) {
    return encode_integer(static_cast<int64_t>(*term++), digits);
  });
}

ExactSums add_real_sums(const ExactSums& first, const ExactSums& second) {
  SumReader first_reader(first);
  SumReader second_reader(second);
  Accumulator accumulator;
  return build_sums(std::max(first.words.size(), second.words.size()), [&](auto& digits) {
    const uint64_t first_word = first_reader.read_word();
    const uint64_t second_word = second_reader.read_word();
    if (first_word == 0 && !has_digits(second_word)) return second_word;
    if (second_word == 0 && !has_digits(first_word)) return first_word;
    accumulator.add_word(first_word, first_reader);
    accumulator.add_word(second_word, second_reader);
    if (is_finite_sum(first_word) && is_finite_sum(second_word))
      return accumulator.take_word(digits);
    accumulator.clear_digits();
    return normalize_term((is_finite_sum(first_word) ? 0 : to_real(first_word)) +
                          (is_finite_sum(second_word) ? 0 : to_real(second_word)));
  });
}

ExactSums add_integer_sums(const ExactSums& first, const ExactSums& second) {
  SumReader first_reader(first);
  SumReader second_reader(second);
  return build_sums(std::max(first.words.size(), second.words.size()), [&](auto& digits) {
    const auto sum = static_cast<__uint128_t>(first_reader.read_integer()) +
                     static_cast<__uint128_t>(second_reader.read_integer());
    return encode_integer(static_cast<__int128_t>(sum), digits);
  });
}

SharedArray<uint64_t> round_real_sums(const ExactSums& sums) {
  SumReader reader(sums);
  Accumulator accumulator;
  std::vector<uint64_t> results(sums.words.size());
  for (uint64_t& result : results) {
    result = reader.read_word();
    if (!has_digits(result)) continue;
    accumulator.add_word(result, reader);
    result = std::bit_cast<uint64_t>(accumulator.take_rounded_sum());
  }
  return results;
}

SharedArray<uint64_t> convert_integer_sums(const ExactSums& sums) {
  SumReader reader(sums);
  std::vector<uint64_t> results(sums.words.size());
  for (uint64_t& result : results) {
    const __int128_t sum = reader.read_integer();
    if (!is_in_word_range(sum)) return {};
    result = static_cast<uint64_t>(sum);
  }
  return results;
}

}  // namespace tidemark
