#include "worker/tiles/poison.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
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

TEST(Poison, UntypedSearchFindsItAtEveryOffsetInBothByteOrders) {
  constexpr size_t kSize = 600;
  for (const size_t number_size : {4, 8}) {
    // A computation may have set the sign and the quiet bit.
    for (const bool is_result : {false, true}) {
      std::array<std::byte, 8> word{};
      fill_poison(word, number_size, 4096);
      for (size_t end = number_size; is_result && end <= word.size(); end += number_size) {
        word[end - 1] |= std::byte{0x80};
        word[end - 2] |= number_size == 4 ? std::byte{0x40} : std::byte{0x08};
      }
      for (const bool is_swapped : {false, true}) {
        for (size_t offset = 0; offset + word.size() <= kSize; ++offset) {
          std::vector<std::byte> bytes(kSize);
          std::ranges::copy(word, &bytes[offset]);
          if (is_swapped) std::ranges::reverse_copy(word, &bytes[offset]);
          const PoisonMatch match = find_untyped_poison(bytes, 0).value_or(PoisonMatch{kSize});
          ASSERT_EQ(match.offset, offset) << number_size << is_result << is_swapped;
          ASSERT_EQ(match.is_swapped, is_swapped);
          ASSERT_FALSE(find_untyped_poison(bytes, offset + 1));
        }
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
