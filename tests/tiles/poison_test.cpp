#include "worker/tiles/poison.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace tidemark::test {
namespace {

// Poison is at each offset in turn, and then nowhere.
void check_copies(size_t number_size, size_t target_offset, size_t size, bool bypasses_cache) {
  for (size_t offset = 0; offset <= size; offset += number_size) {
    std::vector<std::byte> numbers(size);
    for (size_t index = 0; index < size; ++index)
      numbers[index] = static_cast<std::byte>(index % 61);
    if (offset < size)
      fill_poison(std::span(numbers).subspan(offset, number_size), number_size, 64);
    std::vector<std::byte> target(target_offset + size + 16, std::byte{0xff});
    std::vector<std::byte> expected_target = target;
    std::ranges::copy(numbers, expected_target.data() + target_offset);
    EXPECT_EQ(copy_numbers(numbers, number_size, target.data() + target_offset,
                           bypasses_cache ? numbers.data() : nullptr),
              offset < size ? std::optional(offset) : std::nullopt);
    finish_copies();
    EXPECT_EQ(target, expected_target);
  }
}

TEST(Poison, CopyFindsItAtEveryOffsetAndAlignment) {
  for (const size_t number_size : {4, 8}) {
    for (size_t target_offset = 0; target_offset < 16; target_offset += number_size) {
      for (size_t size = number_size; size <= 176; size += number_size) {
        for (const bool bypasses_cache : {false, true})
          check_copies(number_size, target_offset, size, bypasses_cache);
      }
    }
  }
}

TEST(Poison, OverwrittenNumberIsFoundInEveryRange) {
  const std::vector<IndexRange> ranges{{8, 24}, {64, 392}, {400, 408}};
  for (const size_t number_size : {4, 8}) {
    std::vector<std::byte> window(416);
    for (const IndexRange& range : ranges)
      fill_poison({&window[range.begin], range.size()}, number_size, 4096 + range.begin);
    for (size_t offset = 0; offset < window.size(); offset += number_size) {
      window[offset] ^= std::byte{2};
      EXPECT_EQ(find_overwritten_poison(window.data(), ranges, number_size, 4096),
                contains_index(ranges, offset) ? std::optional(offset) : std::nullopt);
      window[offset] ^= std::byte{2};
    }
  }
}

}  // namespace
}  // namespace tidemark::test
