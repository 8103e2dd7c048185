#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/fields.h"

namespace tidemark {

// A sum without rounding or overflow, of finite doubles or of integers, but not of both. Equal sums
// have equal encodings, whose hash a replay compares.
class ExactSum {
 public:
  void add_real(double value);
  void add_integer(int64_t value);
  void add_sum(const ExactSum& other);

  // Rounds to nearest.
  double round_to_real() const;
  // Empty if the sum is outside the range of int64_t.
  std::optional<int64_t> convert_to_integer() const;

  TIDEMARK_FIELDS(digits_)

 private:
  void add_digit(uint8_t position, int64_t value);

  // Signed base-2^32 digits as (position, digit), sorted by position. The unit of position 0 is
  // 2^-1074 for doubles, and 1 for integers.
  std::vector<std::pair<uint8_t, int64_t>> digits_;
};

}  // namespace tidemark
