// Tiled arrays keep the serial result through failures and snapshots.
#include <csignal>
#include <numeric>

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

#if TIDEMARK_HAS_RESTART
TEST(TiledArrays, ReplayFillsAWindowThatWasOnlyReadSinceTheCheckpoint) {
  JobOptions options = build_options(2, {"constant"});
  options.node_count = 3;
  Job job(options);
  wait_for_step(job, 20);
  EXPECT_TRUE(job.signal_node(1, SIGKILL));
  write_file(job.get_path() / "stop", "");
  expect_success(job.wait_for_exit());
}
#endif

std::string run_command(const TemporaryDirectory& directory,
                        const std::vector<std::string>& arguments) {
  const ProcessResult result =
      Process(directory, build_command(get_tidemark_executable().c_str(), arguments))
          .wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  return result.output;
}

// The export assembles this array in two parts.
TEST(TiledSnapshots, ExportHasTheOrderOfTheWholeArray) {
  Job job(build_options(2, {"numbers"}, {"--snapshot-directory", "snapshots"}));
  job.wait_for_output("numbered");
  run_command(job, {"snapshot", "--run-directory", "run"});
  write_file(job.get_path() / "stop", "");
  expect_success(job.wait_for_exit());
  EXPECT_THAT(run_command(job, {"export", "snapshots"}),
              testing::HasSubstr("depth (24008000 bytes): float32 (2000, 3001)"));
  std::vector<float> expected_values(2000 * 3001);
  std::iota(expected_values.begin(), expected_values.end(), 0.0F);
  const std::string_view expected_bytes(reinterpret_cast<const char*>(expected_values.data()),
                                        expected_values.size() * sizeof(float));
  for (const size_t offset : {0, 16'000'004}) {
    run_command(job, {"export", "snapshots", "--region", "depth", "--output", "depth.bin",
                      "--offset", std::to_string(offset)});
    EXPECT_TRUE(read_file(job.get_path() / "depth.bin") == expected_bytes.substr(offset)) << offset;
  }
}

// Returns the options that resume from the snapshot.
std::vector<std::string> take_snapshot(const std::string& path, unsigned worker_count,
                                       const std::vector<std::string>& arguments,
                                       std::vector<std::string> options, const char* output) {
  options.insert(options.end(), {"--snapshot-directory", path});
  Job job(build_options(worker_count, arguments, options));
  job.wait_for_output(output);
  run_command(job, {"snapshot", "--run-directory", "run"});
  return {"--restart", "phases", "--resume", path};
}

class ResumedTiling : public testing::TestWithParam<const char*> {};

TEST_P(ResumedTiling, KeepsTheSerialResultWithEachWorkerCount) {
  const TemporaryDirectory directory;
  const std::vector<std::string> arguments{"until_stopped", GetParam(), "1"};
  std::vector<std::string> options{"--restart", "phases"};
  options = take_snapshot(directory.get_path() / "first", 4, arguments, options, "step 10\n");
  options = take_snapshot(directory.get_path() / "second", 3, arguments, options, "step ");
  for (const unsigned worker_count : {3, 4}) {
    Job job(build_options(worker_count, arguments, options));
    write_file(job.get_path() / "stop", "");
    const ProcessResult result = job.wait_for_exit();
    expect_success(result);
    EXPECT_THAT(result.output, testing::Not(testing::HasSubstr("step 0\n")));
  }
}

INSTANTIATE_TEST_SUITE_P(Tiles, ResumedTiling, testing::Values("6", "9"));

TEST(TiledSnapshots, ResumeWithAnotherWorkerCountRefusesALossOfCells) {
  const TemporaryDirectory directory;
  const std::vector<std::string> options = take_snapshot(
      directory.get_path() / "snapshots", 2, {"strips", "gap"}, {"--restart", "phases"}, "mapped");
  expect_error(build_options(3, {"strips", "barrier"}, options),
               "rank 1 has arrived at a barrier or mapped another array than \"depth\"");
  expect_error(build_options(3, {"strips", "all"}, options),
               "1 cells of this rank's tile of \"depth\" have no owner in the snapshot");
}

}  // namespace
}  // namespace tidemark::test
