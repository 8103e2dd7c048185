#include "snapshot/write_evidence.h"

#include <gmock/gmock.h>

#include "snapshot/job_file.h"
#include "support/process.h"

namespace tidemark::test {
namespace {

class WriteEvidenceTest : public testing::Test {
 protected:
  void SetUp() override {
    journal_.create_directory();
    write_file(path_, "");
    identity_ = get_inode_identity(find_present_status(path_).value());
  }

  void add_intent(int writer, UndoIntent intent) {
    intent.barrier_count = barrier_count_;
    intent.identity = identity_;
    texts_[writer] += encode_intent(intent);
  }

  // Without `result_offset`, the writer has failed before it has stored the result.
  void add_write(int writer, IntentKind kind, int64_t offset, const std::string& text,
                 std::optional<int64_t> result_offset) {
    add_intent(writer, {.kind = kind,
                        .offset = offset,
                        .size = std::ssize(text),
                        .checksum = compute_checksum(text.data(), text.size(), 0),
                        .prefix = text.substr(0, kMaxIntentPrefixSize)});
    if (!result_offset) return;
    add_intent(writer, {.kind = IntentKind::result,
                        .offset = *result_offset,
                        .size = std::ssize(text),
                        .is_complete = true});
  }

  void add_write(int writer, int64_t offset, const std::string& text) {
    add_write(writer, IntentKind::write, offset, text, offset);
  }

  // Returns the bytes of a file with `contents` that the intents do not prove.
  std::string find_foreign_bytes(const std::string& contents) {
    for (const auto& [writer, text] : texts_) {
      const auto path = journal_.get_path() / fmt::format("1-{}{}", writer, kIntentsExtension);
      write_file(path, text);
      std::filesystem::permissions(path, std::filesystem::perms::owner_all);
    }
    write_file(path_, contents);
    const RangeSet ranges = WriteEvidence(journal_, 1)
                                .find_written_ranges(path_, find_present_status(path_).value(),
                                                     /*is_identity_stable=*/true);
    std::string bytes;
    for (const auto [begin, end] : ranges.list_gaps({0, std::ssize(contents)}))
      bytes += contents.substr(begin, end - begin);
    return bytes;
  }

  const TemporaryDirectory directory_;
  const UndoDirectory journal_{directory_.get_path() / "snapshots", 1};
  const std::filesystem::path path_ = directory_.get_path() / "output";
  InodeIdentity identity_;
  uint64_t barrier_count_ = 1;
  std::map<int, std::string> texts_;
};

TEST_F(WriteEvidenceTest, LinesBetweenAndAfterAppendsAreForeign) {
  add_write(0, IntentKind::append, 0, "aaa", 0);
  add_write(0, IntentKind::append, 3, "bbb", 5);
  EXPECT_EQ(find_foreign_bytes("aaaXXbbbY"), "XXY");
}

TEST_F(WriteEvidenceTest, OnlyTheLastWriteOfAByteCounts) {
  add_write(0, 0, "aaaaaa");
  add_write(0, 2, "bb");
  EXPECT_EQ(find_foreign_bytes("aabbaa"), "");
  EXPECT_EQ(find_foreign_bytes("aaXbaa"), "Xb");
}

TEST_F(WriteEvidenceTest, TruncatedWritesProveNothing) {
  add_write(0, 0, "aaaaaa");
  ++barrier_count_;
  add_intent(1, {.kind = IntentKind::truncation, .is_complete = true});
  add_write(1, 0, "bb");
  EXPECT_EQ(find_foreign_bytes("bbXX"), "XX");
}

TEST_F(WriteEvidenceTest, WritersOfOneIntervalHaveNoOrder) {
  add_write(0, 0, "aaaa");
  add_write(1, 2, "bbbb");
  add_intent(1, {.kind = IntentKind::truncation, .offset = 8, .is_complete = true});
  add_write(2, 8, "cc");
  EXPECT_EQ(find_foreign_bytes("aaaabb"), "");
  EXPECT_EQ(find_foreign_bytes("aabbbbXXcc"), "XX");
}

TEST_F(WriteEvidenceTest, AppendsWithoutResultsMayBeAbsentPartialOrInAnyOrder) {
  add_write(0, IntentKind::append, 0, "aaa", std::nullopt);
  add_write(1, IntentKind::append, 0, "bbbb", std::nullopt);
  for (const char* contents : {"", "aaabbbb", "bbbbaaa", "bbbba", "bb"})
    EXPECT_EQ(find_foreign_bytes(contents), "") << contents;
  EXPECT_EQ(find_foreign_bytes("aaaXX"), "XX");
  EXPECT_EQ(find_foreign_bytes("aaaaaa"), "aaa");
}

TEST_F(WriteEvidenceTest, AppendWithoutResultMayBePartlyOverwritten) {
  add_write(0, IntentKind::append, 0, "cc", 0);
  add_write(1, IntentKind::append, 0, "abcdef", std::nullopt);
  add_write(0, 2, "11");
  add_write(0, 6, "2");
  EXPECT_EQ(find_foreign_bytes("cc11cd2f"), "");
  EXPECT_EQ(find_foreign_bytes("cc11cd2fXX"), "XX");
  EXPECT_EQ(find_foreign_bytes("cc11XX2X"), "XXX");
}

TEST_F(WriteEvidenceTest, AppendThatNeverRanProvesNothingAfterAnotherWrite) {
  const std::string line(kMaxIntentPrefixSize, 'a');
  add_write(0, IntentKind::append, 0, line, 0);
  add_write(1, IntentKind::append, 0, std::string(2 * kMaxIntentPrefixSize, 'b'), std::nullopt);
  EXPECT_EQ(find_foreign_bytes(line + "XX"), "XX");
  EXPECT_EQ(find_foreign_bytes(line + "bb"), "");
}

TEST_F(WriteEvidenceTest, FailedWriteAndIncompleteIntentProveNothing) {
  add_write(0, 0, "aa");
  add_write(0, IntentKind::write, 2, "bb", std::nullopt);
  add_intent(0, {.kind = IntentKind::failure});
  add_write(0, IntentKind::write, 4, "cc", std::nullopt);
  texts_[0].pop_back();
  EXPECT_EQ(find_foreign_bytes("aabbcc"), "bbcc");
}

}  // namespace
}  // namespace tidemark::test
