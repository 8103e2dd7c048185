#include "restart/paths/first_host_digests.h"

#include <gtest/gtest.h>

#include <memory>

namespace tidemark {
namespace {

using enum DigestComparison;

constexpr PathKey kKey{7};

class FirstHostDigestsTest : public testing::Test {
 protected:
  FirstHostDigestsTest() {
    first_table_->digests[first_table_->count++] = {kKey, 1, /*identity_hash=*/10};
    other_table_->digests[other_table_->count++] = {kKey, 1, /*identity_hash=*/20, 5};
    digests_.set_present_table(first_table_.get());
    digests_.update_copy(/*is_on_first_host=*/true);
  }

  DigestComparison compare_on_other_host(PathKey key) {
    FirstHostDigests restored = digests_;
    restored.set_present_table(other_table_.get());
    return restored.compare_digests(key);
  }

  const std::unique_ptr<FileDigestTable> first_table_ = std::make_unique<FileDigestTable>();
  const std::unique_ptr<FileDigestTable> other_table_ = std::make_unique<FileDigestTable>();
  FirstHostDigests digests_;
};

TEST_F(FirstHostDigestsTest, CopiesAreEqualOnlyOnceACheckpointHasTheHash) {
  EXPECT_EQ(compare_on_other_host(kKey), unhashed);
  EXPECT_FALSE(digests_.take_new_version());
  first_table_->digests[0].contents_hash = 5;
  ++first_table_->version;
  EXPECT_TRUE(digests_.take_new_version());
  EXPECT_FALSE(digests_.take_new_version());
  EXPECT_EQ(compare_on_other_host(kKey), unhashed);
  digests_.update_copy(/*is_on_first_host=*/true);
  EXPECT_EQ(compare_on_other_host(kKey), equal);
  other_table_->digests[0].contents_hash = 6;
  EXPECT_EQ(compare_on_other_host(kKey), different);
}

TEST_F(FirstHostDigestsTest, OneUnchangedFileNeedsNoHash) {
  other_table_->digests[0] = first_table_->digests[0];
  EXPECT_EQ(compare_on_other_host(kKey), equal);
}

TEST_F(FirstHostDigestsTest, ALaterNodeOfTheFirstHostAddsNoHashOfAnotherFile) {
  digests_.set_present_table(other_table_.get());
  digests_.update_copy(/*is_on_first_host=*/true);
  EXPECT_EQ(compare_on_other_host(kKey), unhashed);
}

TEST_F(FirstHostDigestsTest, AKeyBeyondAFullTableIsNotEqual) {
  constexpr PathKey kOmittedKey{2 * FileDigestTable::kMaxCount};
  EXPECT_EQ(compare_on_other_host(kOmittedKey), equal);
  for (uint64_t& count = other_table_->count; count < FileDigestTable::kMaxCount; ++count)
    other_table_->digests[count].key = PathKey{static_cast<uint64_t>(kKey) + count};
  EXPECT_EQ(compare_on_other_host(kOmittedKey), unlisted);
}

}  // namespace
}  // namespace tidemark
