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

  void send_filter_event(FilterEvent event) {
    EXPECT_EQ(merger_.append_stream_text(
                  {.stream = {Rank{0}, 0, STDOUT_FILENO}, .filter_event = event}, {}),
              "");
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

TEST_F(StreamMergerTest, RestartedFilterMayAddOtherTimes) {
  append_text(0, "10:00 one\n10:01 two\n");
  send_filter_event(FilterEvent::repetition_started);
  EXPECT_EQ(append_text(0, "10:05 one\n10:05 two\n10:06 three\n"), "10:06 three\n");
  EXPECT_FALSE(merger_.take_divergence());
}

TEST_F(StreamMergerTest, RestartedFilterMayAddTimesOfAnotherWidth) {
  append_text(0, "wrapper\n 8 one\n 9 two\n");
  send_filter_event(FilterEvent::repetition_started);
  EXPECT_EQ(append_text(8, "100 one\n10"), "");
  EXPECT_EQ(append_text(18, "0 two\n100 0.12"), "");
  send_filter_event(FilterEvent::repetition_started);
  EXPECT_EQ(append_text(8, "0 one\n0 two\n0 0.1234\n"), "100 0.1234\n");
  EXPECT_EQ(append_text(29, "1 four\n"), "1 four\n");
  EXPECT_FALSE(merger_.take_divergence());
}

TEST_F(StreamMergerTest, FailureDuringALongFilterRepetitionLosesNoLine) {
  const auto build_lines = [](const std::string& time, int line_count) {
    std::string text;
    for (int line = 0; line < line_count; ++line) text += time + std::to_string(line) + "\n";
    return text;
  };
  append_text(0, build_lines("10 ", 9000));
  send_filter_event(FilterEvent::repetition_started);
  EXPECT_EQ(append_text(0, build_lines("1000 ", 8999)), "");
  send_filter_event(FilterEvent::repetition_started);
  EXPECT_EQ(append_text(0, build_lines("1 ", 9001)), "1 9000\n");
  EXPECT_FALSE(merger_.take_divergence());
}

TEST_F(StreamMergerTest, LineThatAFilterRepeatsWithOtherLettersIsADivergence) {
  append_text(0, "Jan 31 first step\n");
  send_filter_event(FilterEvent::repetition_started);
  append_text(0, "Feb 01 first step\n");
  EXPECT_TRUE(merger_.take_divergence());
}

TEST_F(StreamMergerTest, ShorterEpilogueOfAFinalizedProgramIsPrinted) {
  append_text(0, "one\n");
  send_filter_event(FilterEvent::program_finalized);
  append_text(4, "finished on gamma\n");
  send_filter_event(FilterEvent::repetition_started);
  EXPECT_EQ(append_text(0, "one\nfinished on pi\n"), "");
  EXPECT_EQ(merger_.append_stream_text({{Rank{0}, 0, STDOUT_FILENO}, 19, "", true}, {}),
            "finished on pi\n");
  EXPECT_FALSE(merger_.take_divergence());
}

TEST_F(StreamMergerTest, LineThatBypassesTheFilterIsNotTakenForARepetition) {
  append_text(0, "step 9\n");
  send_filter_event(FilterEvent::filter_bypassed);
  send_filter_event(FilterEvent::repetition_started);
  EXPECT_EQ(append_text(0, "step 10\n"), "step 10\n");
}

TEST_F(StreamMergerTest, SummaryAfterAKilledProgramDoesNotHideTheFinalOne) {
  append_text(0, "one\ntotal 200\n");
  send_filter_event(FilterEvent::program_failed);
  send_filter_event(FilterEvent::repetition_started);
  send_filter_event(FilterEvent::program_finalized);
  EXPECT_EQ(append_text(0, "one\ntotal 300\n"), "total 300\n");
  EXPECT_FALSE(merger_.take_divergence());
}

TEST_F(StreamMergerTest, FilterRepetitionThatIsShiftedByWholeLinesIsADivergence) {
  std::string text;
  for (int line = 10'000; line < 20'000; ++line) text += std::to_string(line) + "\n";
  append_text(0, "other\n" + text);
  send_filter_event(FilterEvent::repetition_started);
  append_text(0, text + "20000\n20001\n");
  EXPECT_TRUE(merger_.take_divergence());
}

TEST_F(StreamMergerTest, MissingOverlapIsADivergenceIfItIsRequired) {
  const StreamText marker{.stream = {Rank{0}, 0, STDOUT_FILENO}, .requires_overlap = true};
  append_text(0, "one\ntwo\n");
  EXPECT_EQ(merger_.append_stream_text(marker, {}), "");
  EXPECT_EQ(append_text(4, "two\nthree\n"), "three\n");
  EXPECT_FALSE(merger_.take_divergence());
  EXPECT_EQ(merger_.append_stream_text(marker, {}), "");
  EXPECT_EQ(append_text(14, "nine\n"), "nine\n");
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

TEST_F(StreamMergerTest, RepeatedSetupPrintsOnlyNewAndChangedLines) {
  const auto append_setup_text = [&](uint32_t incarnation, uint64_t offset, std::string text) {
    return merger_.append_stream_text(
        {{Rank{0}, incarnation, STDOUT_FILENO, /*setup_incarnation=*/0}, offset, std::move(text)},
        {});
  };
  EXPECT_EQ(append_setup_text(0, 0, "at 9:00\nmesh\nterrain\nwi"), "at 9:00\nmesh\nterrain\n");
  EXPECT_EQ(append_setup_text(1, 0, "at 9:01\nme"), "at 9:01\n");
  EXPECT_EQ(append_setup_text(1, 10, "sh\n"), "");
  EXPECT_EQ(append_setup_text(2, 0, "at 9:02\nmesh\nterrain\nwind\nmesh\n"),
            "at 9:02\nwind\nmesh\n");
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
  EXPECT_EQ(piece.offset, 104);
  EXPECT_EQ(piece.text, "new\n");
  EXPECT_EQ(pipe.get_end_offset(), 108);
}

}  // namespace
}  // namespace tidemark
