#include <gtest/gtest.h>

#include "common/files.h"
#include "common/subprocess.h"
#include "stdio/output_pipe.h"

namespace tidemark {
namespace {

class StreamMergerTest : public testing::Test {
 protected:
  std::string append_text(uint64_t offset, std::string text, uint32_t rank = 0,
                          uint32_t first_incarnation = 0) {
    return merger_.append_stream_text(
        {{Rank{rank}, first_incarnation, STDOUT_FILENO}, offset, std::move(text)}, {});
  }

  StreamMerger merger_{false};
};

TEST_F(StreamMergerTest, ReplayCompletesAnInterruptedLineWithoutRepetition) {
  EXPECT_EQ(append_text(0, "one\ntwo\nth"), "one\ntwo\n");
  EXPECT_EQ(append_text(0, "other rank\n", 1), "other rank\n");
  EXPECT_EQ(append_text(4, "tw"), "");
  EXPECT_EQ(append_text(6, "o\nthree\nfour"), "three\n");
  // A paused node resumes, and forwards what its pipe still had.
  EXPECT_EQ(append_text(10, "ree\n"), "");
  EXPECT_EQ(merger_.close_streams(), "four\n");
}

TEST_F(StreamMergerTest, LineOfACutIsWithheldUntilTheNextPiece) {
  const StreamId stream{Rank{0}, 0, STDOUT_FILENO};
  const LineMerger::TimePoint later_time{std::chrono::hours(1)};
  EXPECT_EQ(append_text(0, "one\ntw"), "one\n");
  EXPECT_EQ(merger_.append_stream_text({.stream = stream, .offset = 6, .is_cut = true}, {}), "");
  EXPECT_EQ(merger_.get_cut_line(stream), "tw");
  EXPECT_EQ(merger_.take_due_text(later_time), "");
  EXPECT_EQ(append_text(6, ""), "");
  merger_.discard_withheld_lines();
  EXPECT_EQ(merger_.take_due_text(later_time), "tw");
}

TEST_F(StreamMergerTest, SecondStartFromASnapshotRepeatsItsLine) {
  for (const uint32_t incarnation : {0U, 1U}) {
    const StreamId stream{Rank{0}, incarnation, STDOUT_FILENO};
    EXPECT_EQ(merger_.append_stream_text({.stream = stream, .text = "tw", .is_cut = true}, {}), "");
  }
  EXPECT_EQ(append_text(2, "o\n", 0, 1), "two\n");
}

TEST_F(StreamMergerTest, LongRepetitionIsDropped) {
  std::string text;
  for (int line = 0; line < 20'000; ++line) text += std::to_string(line) + "\n";
  EXPECT_EQ(append_text(0, text), text);
  EXPECT_EQ(append_text(0, text.substr(0, 1000)), "");
  EXPECT_EQ(append_text(1000, text.substr(1000) + "new\n"), "new\n");
  EXPECT_FALSE(merger_.take_divergence());
}

TEST_F(StreamMergerTest, RepetitionAtOtherOffsetsIsADivergence) {
  std::string text;
  for (int line = 0; line < 20'000; ++line) text += std::to_string(line) + "\n";
  append_text(0, text + "Killed\n");
  EXPECT_EQ(append_text(0, text + "new\n"), "new\n");
  EXPECT_FALSE(merger_.take_divergence());
  append_text(0, text.substr(10) + "new\nnewer\n");
  EXPECT_TRUE(merger_.take_divergence());

  append_text(0, text, 1);
  EXPECT_EQ(append_text(0, "short\n", 1), "");
  EXPECT_EQ(merger_.append_stream_text({{Rank{1}, 0, STDOUT_FILENO}, 6, "", true}, {}), "");
  EXPECT_TRUE(merger_.take_divergence());
}

TEST_F(StreamMergerTest, MessageOfAWrapperHidesNoOutputOfTheReplay) {
  EXPECT_EQ(append_text(0, "step 1\nKilled\n"), "step 1\nKilled\n");
  EXPECT_EQ(append_text(0, "step 1\nKinetic energy\n"), "Kinetic energy\n");
  EXPECT_EQ(append_text(22, "step 2\n"), "step 2\n");
}

TEST_F(StreamMergerTest, RankThatStartsAgainInMainPrintsEverything) {
  EXPECT_EQ(append_text(0, "start\npart"), "start\n");
  EXPECT_EQ(append_text(0, "start\n", 0, 1), "part\nstart\n");
}

TEST(OutputPipe, NumbersAReplaysBytesFromItsCheckpoint) {
  Pipe ends = create_pipe();
  OutputPipe pipe(std::move(ends.read_end), {Rank{0}, 0, STDOUT_FILENO},
                  OutputPipe::Kind::replayed);
  write_text(ends.write_end.get(), "banner\n", "the pipe");
  pipe.start_repetition(100, 104);
  write_text(ends.write_end.get(), "old\nnew\n", "the pipe");
  EXPECT_EQ(pipe.get_end_offset(), 108);
  EXPECT_EQ(pipe.read_piece().contents.text, "");
  const StreamText piece = pipe.read_piece().contents;
  EXPECT_EQ(piece.offset, 100);
  EXPECT_EQ(piece.text, "old\nnew\n");
  EXPECT_EQ(pipe.get_min_offset(), 104);
  EXPECT_EQ(pipe.get_end_offset(), 108);
}

}  // namespace
}  // namespace tidemark
