// Sums without rounding or overflow, in a compact form that does not depend on the order of the
// terms. A replay compares the hash of that form.
#pragma once

#include <cstdint>

#include "common/fields.h"
#include "common/shared_array.h"

namespace tidemark {

// An array of sums of doubles or of int64_t, with one word for each.
//
// The word of a double is its only term other than zero, or the sum of its terms that are not
// finite. Otherwise it is a signalling NaN with the range and the lowest of its base-2^32 digits.
// The word of an integer is its sum, or INT64_MIN if that has four such digits instead.
struct ExactSums {
  SharedArray<uint64_t> words;
  // The digits that the words lack, in their order.
  SharedArray<int32_t> digits;
  TIDEMARK_FIELDS(words, digits)
};

// Each of `terms` is the only term of its sum.
ExactSums create_real_sums(const SharedArray<uint64_t>& terms);
ExactSums create_integer_sums(const SharedArray<uint64_t>& terms);

// The shorter array has no further terms. All of these throw std::out_of_range for invalid digits.
ExactSums add_real_sums(const ExactSums& first, const ExactSums& second);
ExactSums add_integer_sums(const ExactSums& first, const ExactSums& second);

// Rounds each sum to nearest.
SharedArray<uint64_t> round_real_sums(const ExactSums& sums);
// Empty if a sum is outside the range of int64_t.
SharedArray<uint64_t> convert_integer_sums(const ExactSums& sums);

}  // namespace tidemark
