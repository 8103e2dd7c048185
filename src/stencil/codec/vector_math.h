// The inner loops of fits and searches. Their rounding depends on the processor, which affects only
// the choice of coefficients.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace tidemark {

using Column = std::vector<double>;

double compute_dot_product(const Column& first, const Column& second);
void subtract_multiple(Column& target, double factor, const Column& source);

// Compares the first 64 * `word_count` bits of `signs` with those `lag` bits later, where `masks`
// has both. Returns the number of equal pairs minus that of the unequal ones. Both spans have more
// than word_count + lag / 64 words.
int64_t correlate_signs(std::span<const uint64_t> signs, std::span<const uint64_t> masks,
                        size_t word_count, size_t lag);

}  // namespace tidemark
