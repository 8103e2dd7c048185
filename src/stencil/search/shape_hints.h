// Evidence for the word size, the cell size and the row length of an array, from its changes alone.
#pragma once

#include "stencil/codec/regression.h"

namespace tidemark {

// The mean of log2|first + sign * second|.
double measure_distance(const Column& first, int sign, const Column& second);

// Whether both halves of most changed 64-bit words have similar exponents as floats.
bool has_single_precision_words(const ArrayWindow& window, uint8_t array);

// The distance, in words, at which the new values are most similar. `grid` has one field.
uint8_t find_field_count(const GridReader& grid, uint8_t array);

// The distance, in words, at which the roughness of the array's change repeats best: usually one
// or two rows. Returns 0 if the changed pages are too few.
uint32_t find_correlated_lag(const GridReader& grid, uint8_t array);

}  // namespace tidemark
