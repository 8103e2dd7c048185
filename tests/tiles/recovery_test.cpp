// Tiled arrays keep the serial result through failures and snapshots.
#include <csignal>

#include "tiles/tile_jobs.h"

namespace tidemark::test {
namespace {

struct Recovery {
  const char* name;
  std::vector<std::string> options;
  const char* seed;
  const char* thread_count = "1";
};

std::ostream& operator<<(std::ostream& stream, const Recovery& recovery) {
  return stream << recovery.name;
}

void wait_for_step(Job& job, int step) {
  job.wait_for_output("step " + std::to_string(step) + "\n");
}

class NodeFailures : public testing::TestWithParam<Recovery> {};

// With the short replay time, ranks restore checkpoints that were taken with filled windows.
TEST_P(NodeFailures, KeepTheSerialResult) {
  JobOptions options = build_options(4, {"until_stopped", GetParam().seed, GetParam().thread_count},
                                     GetParam().options);
  options.node_count = 4;
  Job job(options);
  wait_for_step(job, 40);
  EXPECT_TRUE(job.signal_node(1, SIGKILL));
  const std::string output = job.read_output();
  wait_for_step(job, static_cast<int>(std::ranges::count(output, '\n')) + 20);
  EXPECT_TRUE(job.signal_node(2, SIGKILL));
  write_file(job.get_path() / "stop", "");
  expect_success(job.wait_for_exit());
}

const std::vector<Recovery> kRecoveries {
#if TIDEMARK_HAS_RESTART
  {"diffs", {"--replication", "diffs", "--max-replay-time", "1"}, "1"},
      {"replay", {"--replication", "replay", "--max-replay-time", "1"}, "2"},
      {"replay_from_start", {"--replication", "replay"}, "3"},
      {"threads", {"--replication", "diffs"}, "4", "2"},
#endif
  {
    "main", {"--restart", "phases"}, "5"
  }
};

INSTANTIATE_TEST_SUITE_P(Tiles, NodeFailures, testing::ValuesIn(kRecoveries),
                         [](const auto& info) { return info.param.name; });

TEST(TiledSnapshots, ResumeOnlyWithTheSameWorkerCount) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "snapshots";
  {
    Job job(build_options(4, {"until_stopped", "6", "1"},
                          {"--restart", "phases", "--snapshot-directory", path}));
    wait_for_step(job, 10);
    const ProcessResult result =
        Process(job, {get_tidemark_executable(), "snapshot", "--run-directory", "run"})
            .wait_for_exit();
    ASSERT_EQ(result.exit_status, 0) << result;
  }
  const std::vector<std::string> options{"--restart", "phases", "--resume", path};
  expect_error(build_options(3, {"until_stopped", "6", "1"}, options), "resume with --workers 4");
  Job job(build_options(4, {"until_stopped", "6", "1"}, options));
  write_file(job.get_path() / "stop", "");
  const ProcessResult result = job.wait_for_exit();
  expect_success(result);
  EXPECT_THAT(result.output, testing::Not(testing::HasSubstr("step 0\n")));
}

}  // namespace
}  // namespace tidemark::test
