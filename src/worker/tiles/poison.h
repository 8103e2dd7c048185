// *Poison* is the signaling NaN in the undeclared cells of a window. Arithmetic raises FE_INVALID
// on it and keeps its payload. That has a marker, which conversions between the two formats also
// keep. The payload of 8 bytes also has the poison's *location*, its offset in the shared address
// range.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace tidemark {

// `number_size` is 4 or 8, and aligns all spans. `location` is that of the first byte.
void fill_poison(std::span<std::byte> numbers, size_t number_size, size_t location);
// Returns the offset of the first number that differs from the result of fill_poison().
std::optional<size_t> find_overwritten_poison(std::span<const std::byte> numbers,
                                              size_t number_size, size_t location);
// Returns the offset of the first number that is poison, or a result of it.
std::optional<size_t> find_poison(std::span<const std::byte> numbers, size_t number_size);
// Returns the location of the poison from which `number` stems, if its payload still has that.
std::optional<size_t> find_poison_location(std::span<const std::byte> number);

}  // namespace tidemark
