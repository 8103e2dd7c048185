#include "stdio/output_files.h"

#include <gtest/gtest.h>

#include "stdio/output_reader.h"
#include "support/process.h"

namespace tidemark {
namespace {

class StoredOutput : public testing::Test {
 protected:
  // A node process that runs the given incarnation of rank 0.
  class Node {
   public:
    Node(const std::filesystem::path& run_directory, uint32_t incarnation, uint64_t start_offset)
        : files_({run_directory, NodeId{incarnation}}),
          writer_{{Rank{0}, 0, STDOUT_FILENO}, incarnation},
          offset_(start_offset) {
      files_.open_job(1, {}, [] {});
      files_.open_stream(writer_, start_offset);
      files_.flush_text(test::kDeadline);
    }

    void store_text(const std::string& text) {
      files_.store_text(writer_, offset_, text);
      offset_ += text.size();
      files_.request_storage(writer_, offset_);
      test::wait_until([&] { return files_.get_progress(writer_).stored_offset >= offset_; },
                       "the storage of the text");
    }
    void finish_stream() {
      files_.finish_stream(writer_);
      files_.flush_text(test::kDeadline);
    }
    void store_resumed_line(const std::string& line) {
      files_.store_resumed_line(writer_, line);
      offset_ = line.size();
    }
    // Returns the incomplete line.
    std::string stop_stream() {
      files_.cut_stream(writer_, offset_);
      files_.stop_streams();
      files_.flush_text(test::kDeadline);
      return files_.find_cut_line(writer_).value();
    }
    bool has_earlier_output() const {
      return files_.get_progress(writer_).has_earlier_output.value_or(false);
    }
    std::string get_error() const { return files_.get_error(); }

   private:
    OutputFiles files_;
    StreamWriter writer_;
    uint64_t offset_;
  };

  OutputReader create_reader(OutputReader::Offsets offsets = {}) {
    return {path / "tidemark-output", std::move(offsets), false, false,
            [this](int, std::string_view text) { printed_text += text; }};
  }
  std::string read_new_text(OutputReader& reader) {
    reader.read_new_text(UINT32_MAX);
    return std::exchange(printed_text, {});
  }

  test::TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  std::string printed_text;
};

TEST_F(StoredOutput, SuccessorOverwritesTheMessageOfAWrapper) {
  Node(path, 0, 0).store_text("one\ntwo\nKilled by a signal\n");
  OutputReader reader = create_reader();
  EXPECT_EQ(read_new_text(reader), "one\ntwo\nKilled by a signal\n");
  Node successor(path, 1, 4);
  EXPECT_TRUE(successor.has_earlier_output());
  EXPECT_EQ(read_new_text(reader), "");
  successor.store_text("two\nthree\n");
  EXPECT_EQ(read_new_text(reader), "three\n");
  successor.finish_stream();
  EXPECT_EQ(test::read_file(path / "tidemark-output/rank-0.out"), "one\ntwo\nthree\n");
  create_reader().finish_streams();
  EXPECT_EQ(printed_text, "one\ntwo\nthree\n");
}

TEST_F(StoredOutput, ReaderIgnoresBytesThatNoIndexLists) {
  Node(path, 0, 0).store_text("one\n");
  // A crashed client of NFS may have written a later page, and not an earlier one.
  std::filesystem::resize_file(path / "tidemark-output/rank-0.out", 8192);
  create_reader().finish_streams();
  EXPECT_EQ(printed_text, "one\n");
}

TEST_F(StoredOutput, NextReaderPrintsTheIncompleteLineOfTheLast) {
  Node node(path, 0, 0);
  node.store_text("one\ntw");
  OutputReader reader = create_reader();
  EXPECT_EQ(read_new_text(reader), "one\n");
  node.store_text("o\n");
  create_reader(reader.get_offsets()).finish_streams();
  EXPECT_EQ(printed_text, "two\n");
}

TEST_F(StoredOutput, StopPassesTheIncompleteLineToTheNextJob) {
  const std::string line(5000, 'x');
  Node node(path, 0, 0);
  node.store_text("one\n" + line);
  OutputReader reader = create_reader();
  EXPECT_EQ(read_new_text(reader), "one\n");
  EXPECT_EQ(node.stop_stream(), line);
  reader.finish_streams();
  EXPECT_EQ(printed_text, "");
  EXPECT_EQ(reader.get_offsets().at("rank-0.out"), 4);
  EXPECT_EQ(test::read_file(path / "tidemark-output/rank-0.out"), "one\n");
}

TEST_F(StoredOutput, ReaderOfResumedJobOmitsTextThatWasShownEarly) {
  Node stopped_node(path / "stopped", 0, 0);
  stopped_node.store_text("one\ntwo");
  Node node(path, 0, 0);
  node.store_resumed_line(stopped_node.stop_stream());
  node.store_text(" and three\n");
  OutputReader reader = create_reader();
  reader.omit_shown_text(path / "stopped/tidemark-output", {{"rank-0.out", 6}});
  EXPECT_EQ(read_new_text(reader), "o and three\n");
}

TEST_F(StoredOutput, MissingBytesAreErrors) {
  Node node(path, 0, 0);
  node.store_text("one\n");
  EXPECT_FALSE(Node(path, 1, 5).has_earlier_output());
  EXPECT_FALSE(Node(path / "other_host", 1, 0).has_earlier_output());
  std::filesystem::resize_file(path / "tidemark-output/rank-0.out", 2);
  EXPECT_THROW(create_reader().finish_streams(), std::runtime_error);
  node.store_text("two\n");
  EXPECT_NE(node.get_error(), "");
}

}  // namespace
}  // namespace tidemark
