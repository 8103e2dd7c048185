// The framing of control messages, and the merging of output.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <future>
#include <string>

#include "cli/launch/control_message.h"
#include "cli/launch/job_output.h"
#include "common/posix.h"
#include "stdio/line_merger.h"
#include "support/process.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr LineMerger::TimePoint kStart{};

TEST(ControlDecoder, SeparatesMessagesFromTheOutputOfALoginShell) {
  std::string text = "\\n\\\n\036tidemark x1 \\";
  for (unsigned byte = 0; byte < 256; ++byte) text += static_cast<char>(byte);
  ControlDecoder decoder;
  std::vector<ControlMessage> messages;
  for (const char byte :
       "Welcome\nno terminator" + encode_control_message({ControlKind::output, NodeId{7}, text})) {
    decoder.append_bytes({&byte, 1});
    while (auto message = decoder.take_message()) messages.push_back(std::move(*message));
  }
  ASSERT_EQ(messages.size(), 3);
  EXPECT_EQ(messages[0].text, "Welcome\n");
  EXPECT_EQ(messages[1].kind, ControlKind::foreign_line);
  EXPECT_EQ(messages[1].text, "no terminator\n");
  EXPECT_EQ(messages[2].kind, ControlKind::output);
  EXPECT_EQ(messages[2].node, NodeId{7});
  EXPECT_EQ(messages[2].text, text);
}

TEST(LineMerger, SlowLinesOfSeveralSourcesStayWhole) {
  LineMerger merger(/*is_interactive=*/false);
  EXPECT_EQ(merger.append_text(1, "first\nsec", kStart), "first\n");
  EXPECT_EQ(merger.append_text(2, "other", kStart), "");
  EXPECT_EQ(merger.take_due_text(kStart + 1h), "");
  EXPECT_EQ(merger.append_text(1, "ond\n", kStart + 1h), "second\n");
  EXPECT_EQ(merger.close_source(1), "");
  EXPECT_EQ(merger.close_source(2), "other\n");
}

TEST(LineMerger, ProgressBarAppearsAndIsNotContinuedByAnotherSource) {
  LineMerger merger(/*is_interactive=*/false);
  EXPECT_EQ(merger.append_text(2, "other", kStart), "");
  EXPECT_EQ(merger.append_text(1, "\r10%", kStart), "");
  EXPECT_EQ(merger.take_due_text(kStart + 1s), "\r10%");
  EXPECT_EQ(merger.append_text(2, " line\n", kStart + 1s), "\nother line\n");
}

TEST(LineMerger, TerminalShowsAPromptButNotTheEndOfAFullBuffer) {
  LineMerger merger(/*is_interactive=*/true);
  const std::string line = std::string(4090, 'x') + "\n";
  EXPECT_EQ(merger.append_text(2, line + "12345", kStart), line);
  EXPECT_EQ(merger.append_text(1, "Depth: ", kStart), "");
  EXPECT_EQ(merger.take_due_text(kStart + 1h), "Depth: ");
}

TEST(JobOutput, OnlyAGapInAStreamIsMissingOutput) {
  JobOutput output(/*is_interactive=*/false);
  const StreamId stream{Rank{0}, 0, STDOUT_FILENO};
  output.append_stream_text({stream, 0, "one\ntwo\n"});
  output.append_stream_text({stream, 0, "one\n"});
  output.append_stream_text({stream, 8, "three\n"});
  EXPECT_FALSE(output.has_missing_output());
  output.append_stream_text({stream, 19, "five\n"});
  EXPECT_TRUE(output.has_missing_output());
}

// Under `tidemark node`, rank 0 can move to a node that has read only the replicated part.
TEST(InputReader, SkipsToTheOffsetAtWhichAnotherNodeHasStopped) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "input";
  test::write_file(path, std::string(3 * kReplicatedInputSize, '.') + "remainder");
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  InputReader reader(file.get(), 0, [](const InputChunk&) {});
  const auto read_chunk = [&](uint64_t offset) {
    const auto chunk = std::make_shared<std::promise<InputChunk>>();
    reader.request_chunk(offset, [chunk](InputChunk value) { chunk->set_value(std::move(value)); });
    return chunk->get_future().get();
  };
  EXPECT_EQ(read_chunk(3 * kReplicatedInputSize).bytes, "remainder");
  EXPECT_NE(read_chunk(4 * kReplicatedInputSize).error, "");
}

TEST(InputReader, ConsumesOnlyRetainedBytesUntilTheStalledOffsetChanges) {
  constexpr int kRetainedSize = 100;
  constexpr int kUnreplicatedSize = 1000;
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::pipe2(descriptors.data(), O_CLOEXEC), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  InputReader reader(read_end.get(), kRetainedSize, [](const InputChunk&) {});
  const std::string input(kReplicatedInputSize + kUnreplicatedSize, '.');
  ASSERT_EQ(::write(write_end.get(), input.data(), input.size()), std::ssize(input));
  // Both offsets are relative to the end of the replicated part.
  const auto expect_consumption = [&](int stalled_offset, int expected_offset) {
    int unread_size = 0;
    test::wait_until(
        [&] {
          reader.unblock_source(kReplicatedInputSize + stalled_offset, 1ms);
          return ::ioctl(read_end.get(), FIONREAD, &unread_size) == 0 &&
                 unread_size <= kUnreplicatedSize - expected_offset;
        },
        "the consumption of the pipe");
    EXPECT_EQ(kUnreplicatedSize - unread_size, expected_offset);
  };
  expect_consumption(500, 2 * kRetainedSize);
  expect_consumption(600, 600 + kRetainedSize);
}

}  // namespace
}  // namespace tidemark
