#include "node/replay/detached_replay.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>

#include "channel/node_memory.h"
#include "support/process.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Returns 0 without a child. A child counts until it has been reaped.
pid_t find_child_process() {
  pid_t process_id = 0;
  std::ifstream("/proc/thread-self/children") >> process_id;
  return process_id;
}

// Only advance_time() lets time pass. Each process blocks in the dynamic loader, which opens a FIFO
// as a preloaded library, so it sends no report and ends only when the test kills it.
class DetachedReplayTest : public testing::Test {
 protected:
  DetachedReplayTest() {
    options_.layout = {.worker_count = 1, .host_indices = {0}};
    options_.memory_limit_bytes = uint64_t{1} << 30;
    const std::filesystem::path fifo_path = directory_.get_path() / "fifo";
    check_system_call(::mkfifo(fifo_path.c_str(), 0600), "mkfifo");
    ::setenv("LD_PRELOAD", fifo_path.c_str(), 1);
  }
  ~DetachedReplayTest() override { ::unsetenv("LD_PRELOAD"); }

  void start_replay(std::vector<PageSet> pages) {
    replay_.emplace(context_, Rank{0}, ReplaySettings{.is_detached = true, .pages = pages},
                    [this](ReplayOutcome outcome) { outcome_ = std::move(outcome); });
    replay_->start_process({create_memory_file("checkpoint", 0), create_memory_file("log", 0)});
  }

  void start_rebuild() { start_replay({PageSet{BlockId{0}, 1}}); }

  // Returns once the replay has handled the exit.
  void kill_process() {
    const pid_t process_id = find_child_process();
    ASSERT_NE(process_id, 0);
    ::kill(process_id, SIGKILL);
    test::wait_until(
        [&] {
          io_context_.restart();
          io_context_.poll();
          return find_child_process() == 0;
        },
        "the process has been reaped");
    replay_->advance_time(0ms);
  }

  void expect_start_after(std::chrono::milliseconds delay) {
    replay_->advance_time(delay - 1ms);
    ASSERT_EQ(find_child_process(), 0) << "a start before " << delay.count() << " ms";
    replay_->advance_time(1ms);
    ASSERT_NE(find_child_process(), 0) << "no start after " << delay.count() << " ms";
    ASSERT_FALSE(outcome_) << outcome_->error;
  }

  void expect_final_failure() {
    ASSERT_TRUE(outcome_);
    EXPECT_THAT(outcome_->error, HasSubstr("signal 9"));
    replay_->advance_time(1h);
    EXPECT_EQ(find_child_process(), 0);
  }

  test::TemporaryDirectory directory_;
  asio::io_context io_context_;
  NodeOptions options_;
  ProcessLauncher launcher_{io_context_};
  FileDescriptor node_memory_ = create_memory_file("node", NodeMemory::kInitialFileSize);
  DetachedReplay::Context context_{io_context_, options_, launcher_, node_memory_.get()};
  std::optional<DetachedReplay> replay_;
  std::optional<ReplayOutcome> outcome_;
};

TEST_F(DetachedReplayTest, RetryDelayOfKilledRebuildDoublesUpToItsMaximum) {
  start_rebuild();
  for (const int delay_ms : {50, 100, 200, 400, 800, 1600, 3200, 6400, 10'000, 10'000}) {
    ASSERT_NO_FATAL_FAILURE(kill_process());
    ASSERT_NO_FATAL_FAILURE(expect_start_after(std::chrono::milliseconds(delay_ms)));
  }
}

TEST_F(DetachedReplayTest, RetriesEndAtUnavailableTimeoutAfterFirstKill) {
  options_.unavailable_timeout = 1s;
  start_rebuild();
  replay_->advance_time(5s);
  ASSERT_NO_FATAL_FAILURE(kill_process());
  ASSERT_NO_FATAL_FAILURE(expect_start_after(50ms));
  replay_->advance_time(949ms);
  ASSERT_NO_FATAL_FAILURE(kill_process());
  ASSERT_NO_FATAL_FAILURE(expect_start_after(100ms));
  ASSERT_NO_FATAL_FAILURE(kill_process());
  expect_final_failure();
}

TEST_F(DetachedReplayTest, KilledAuditIsNotRetried) {
  start_replay({});
  ASSERT_NO_FATAL_FAILURE(kill_process());
  expect_final_failure();
}

}  // namespace
}  // namespace tidemark
