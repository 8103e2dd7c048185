// *Poison* is the signaling NaN in the undeclared cells of a window. Arithmetic raises FE_INVALID
// on it and keeps its payload. That has a marker, which conversions between the two formats also
// keep. The payload of 8 bytes also has the poison's *location*, its offset in the shared address
// range.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "tiling/index_set.h"

namespace tidemark {

// `number_size` is 4 or 8, and aligns all spans. `location` is that of the first byte.
void fill_poison(std::span<std::byte> numbers, size_t number_size, size_t location);
// Returns the offset of the first number in `ranges` of `window` that differs from the result of
// fill_poison().
std::optional<size_t> find_overwritten_poison(const std::byte* window,
                                              std::span<const IndexRange> ranges,
                                              size_t number_size, size_t location);
// Returns the offset of the first number that is poison, or a result of it.
std::optional<size_t> find_poison(std::span<const std::byte> numbers, size_t number_size);
// Whether one of the 4-byte `numbers` has exactly the bits that fill_poison() stores.
bool has_copied_single_poison(std::span<const std::byte> numbers);
// Like find_poison(), and copies `numbers` to `target`. Unless `next_numbers` is null, it
// prefetches as many bytes there, and its stores bypass the cache. Call finish_copies() before
// publishing those.
std::optional<size_t> copy_numbers(std::span<const std::byte> numbers, size_t number_size,
                                   std::byte* target, const std::byte* next_numbers);
void finish_copies();
// Returns the location of the poison from which `number` stems, if its payload still has that.
std::optional<size_t> find_poison_location(std::span<const std::byte> number);

// Eight bytes that look like poison of that size, or like two numbers of poison of 4 bytes.
struct PoisonMatch {
  size_t offset = 0;
  bool is_swapped = false;
  // The former has one.
  std::optional<size_t> location;
};
// Returns the first match from `offset` on, at any alignment and in either byte order.
std::optional<PoisonMatch> find_untyped_poison(std::span<const std::byte> bytes, size_t offset);

}  // namespace tidemark
