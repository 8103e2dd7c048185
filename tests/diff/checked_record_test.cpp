#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cmath>

#include "diff/diff_test_support.h"
#include "support/property_check.h"

namespace tidemark::test {
namespace {

struct BothForms {
  BlockDiff masked;
  BlockDiff checked;
};

BothForms encode_both_forms(const Change& change, unsigned max_size_percent = 10'000) {
  Image masked(kMaxBlockDiffSize);
  Image checked(kMaxBlockDiffSize);
  BlockDiffWriter masked_writer(masked);
  BlockDiffWriter checked_writer(checked);
  for (unsigned index = 0; index < change.pages.size() / kPageSize; ++index) {
    masked_writer.add_masked_and_checked(index, &change.pages[index * kPageSize],
                                         &change.twins[index * kPageSize], DeltaEffort::smallest,
                                         max_size_percent, checked_writer);
  }
  const auto finish_diff = [](BlockDiffWriter& writer, std::span<const std::byte> bytes) {
    return BlockDiff{{}, writer.get_pages(), Bytes::copy_from(bytes.first(writer.finish()))};
  };
  return {finish_diff(masked_writer, masked), finish_diff(checked_writer, checked)};
}

Change restrict_change(Change change, size_t begin, size_t end) {
  std::copy_n(change.twins.begin(), begin, change.pages.begin());
  std::copy_n(change.twins.data() + end, kPageSize - end, change.pages.data() + end);
  return change;
}

Change create_smooth_change() {
  return create_numeric_change<double>(
      [](size_t index) { return 2 + std::sin(0.01 * static_cast<double>(index)); },
      [](size_t, double twin) { return twin * 1.001; });
}

TEST(CheckedRecord, EqualsTheMaskedRecordOnEveryPageThatPassesTheCheck) {
  check_seeded_property([](Random& random) {
    const size_t begin = random() % kPageSize;
    const Change change = restrict_change(create_page_change(random), begin,
                                          begin + 1 + random() % (kPageSize - begin));
    const BothForms forms = encode_both_forms(change);
    if (forms.checked.pages == 0) return;
    RC_ASSERT(is_well_formed(forms.checked));
    Change other{change.twins, change.twins};
    for (uint64_t count = random() % 4; count > 0; --count) {
      other.pages[random() % kPageSize] ^= std::byte{0x40};
    }
    const BlockDiff other_diff = encode_change(other, {Codec::masked});
    for_each_target([&] {
      RC_ASSERT(copy_bytes(encode_both_forms(change).checked) == copy_bytes(forms.checked));
      RC_ASSERT(find_base_mismatches(forms.checked, change.twins.data()) == 0U);
      RC_ASSERT(copy_bytes(convert_to_masked(forms.checked, kAllPages, change.twins.data())) ==
                copy_bytes(forms.masked));
      if (find_base_mismatches(forms.checked, other.pages.data()) == 0) {
        RC_ASSERT(apply_to_copy(forms.checked, other.pages) ==
                  apply_to_copy(forms.masked, other.pages));
      } else {
        RC_ASSERT(find_dependent_pages(forms.checked, other_diff) == 1U);
      }
    });
  });
}

TEST(CheckedRecord, IsIndependentOfANeighbourThatSharesItsEdgeWord) {
  const Change whole = create_smooth_change();
  for (size_t edge = 2000; edge < 2008; ++edge) {
    const BlockDiff left = encode_both_forms(restrict_change(whole, 0, edge)).checked;
    const BlockDiff right = encode_both_forms(restrict_change(whole, edge, kPageSize)).checked;
    for (const auto& [first, second] : {std::pair(left, right), std::pair(right, left)}) {
      EXPECT_EQ(find_dependent_pages(second, first), 0U);
      const Image page = apply_to_copy(first, whole.twins);
      EXPECT_EQ(find_base_mismatches(second, page.data()), 0U);
      EXPECT_EQ(apply_to_copy(second, page), whole.pages);
    }
  }
}

TEST(CheckedRecord, ConversionKeepsEdgeBytesThatThePageAlreadyHas) {
  const Change change = restrict_change(create_smooth_change(), 513, 1021);
  const BothForms forms = encode_both_forms(change);
  Image page = change.twins;
  for (const size_t offset : {512, 1016}) std::copy_n(&change.pages[offset], 8, &page[offset]);
  ASSERT_EQ(find_base_mismatches(forms.checked, page.data()), 0U);
  EXPECT_EQ(copy_bytes(convert_to_masked(forms.checked, kAllPages, page.data())),
            copy_bytes(forms.masked));
}

TEST(CheckedRecord, FailsItsCheckAfterItWasApplied) {
  const Change change = restrict_change(create_smooth_change(), 512, 1024);
  const BlockDiff diff = encode_both_forms(change).checked;
  EXPECT_EQ(find_base_mismatches(diff, change.pages.data()), 1U);
  EXPECT_EQ(find_dependent_pages(diff, diff), 1U);
}

TEST(CheckedRecord, ReplacesOnlyTheMaskedRecordsThatAreLarger) {
  Random random(1);
  Change change = restrict_change(create_smooth_change(), 512, 1024);
  for (Image* image : {&change.twins, &change.pages}) {
    const Image noise = create_random_image(random, kPageSize);
    image->insert(image->end(), noise.begin(), noise.end());
  }
  const BothForms forms = encode_both_forms(change, 87);
  EXPECT_EQ(forms.masked.pages, 0b11U);
  EXPECT_EQ(forms.checked.pages, 0b01U);
  const BlockDiff mixed = select_pages(forms.masked, kAllPages, forms.checked);
  EXPECT_EQ(get_checked_pages(mixed), 0b01U);
  EXPECT_LT(mixed.bytes.size(), forms.masked.bytes.size());
  EXPECT_EQ(apply_to_copy(mixed, change.twins), change.pages);
}

}  // namespace
}  // namespace tidemark::test
