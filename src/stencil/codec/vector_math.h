// Inner loops with a variant for each instruction set. The rounding of those on columns depends on
// the processor, which affects only the choice of coefficients.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/pages.h"

namespace tidemark {

using Column = std::vector<double>;

double compute_dot_product(const Column& first, const Column& second);
void subtract_multiple(Column& target, double factor, const Column& source);

// One bit for each 64-bit word of a page.
using WordMask = std::array<uint8_t, kPageSize / sizeof(uint64_t) / 8>;

// Sets `mask` to the words that two pages have in common, and returns their number.
unsigned find_equal_words(const std::byte* first, const std::byte* second, WordMask& mask);
void copy_words(const WordMask& mask, const std::byte* source_page, std::byte* target_page);

// Compares the first 64 * `word_count` bits of `signs` with those `lag` bits later, where `masks`
// has both. Returns the number of equal pairs minus that of the unequal ones. Both spans have more
// than word_count + lag / 64 words.
int64_t correlate_signs(std::span<const uint64_t> signs, std::span<const uint64_t> masks,
                        size_t word_count, size_t lag);

}  // namespace tidemark
