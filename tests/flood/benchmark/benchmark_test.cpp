#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>

#include "flood/programs.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

const auto kLayouts = testing::Values("rows", "columns", "tiles");

// 263 rows of 263 cells, so that each of 256 workers has a strip. Homes move in the first steps.
Arguments get_workload(const Arguments& additional_arguments = {}) {
  return join_arguments({"--size", "4330KiB", "--steps", "6"}, additional_arguments);
}

Arguments select_staged_scheme(const Arguments& workload) {
  return join_arguments(workload, {"--scheme", "staged", "--field-interval", "5"});
}

std::string extract_checksum(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  return nlohmann::json::parse(result.output).at("checksum");
}

std::string compute_serial_checksum(const Arguments& workload) {
  return extract_checksum(
      run_program(build_command("tidemark-bench", join_arguments(workload, {"--serial"}))));
}

void expect_job_matches_serial(unsigned node_count, unsigned worker_count,
                               const Arguments& workload) {
  const ProcessResult result = run_job({.node_count = node_count,
                                        .worker_count = worker_count,
                                        .options = {"--replicas", node_count == 1 ? "1" : "2"},
                                        .command = build_command("tidemark-bench", workload)});
  EXPECT_EQ(extract_checksum(result), compute_serial_checksum(workload));
}

class SolverScale : public testing::TestWithParam<std::tuple<std::string, unsigned>> {};

TEST_P(SolverScale, MatchesSerialRun) {
  const auto& [layout, worker_count] = GetParam();
  const unsigned node_count = worker_count < 64 ? std::min(worker_count, 3U) : 8;
  expect_job_matches_serial(node_count, worker_count, get_workload({"--layout", layout}));
}

INSTANTIATE_TEST_SUITE_P(, SolverScale,
                         testing::Combine(kLayouts, testing::Values(1, 2, 7, 64, 256)));

class SolverLayout : public testing::TestWithParam<std::string> {};

TEST_P(SolverLayout, MatchesSerialRunWithTiledArrays) {
  const Arguments workload = get_workload({"--layout", GetParam()});
  expect_job_matches_serial(3, 7, join_arguments(workload, {"--tiled"}));
  expect_job_matches_serial(3, 7, join_arguments(workload, {"--compact"}));
  expect_job_matches_serial(3, 7, select_staged_scheme(join_arguments(workload, {"--compact"})));
}

TEST_P(SolverLayout, MatchesSerialRunWhenRankZeroInitializes) {
  expect_job_matches_serial(4, 8,
                            get_workload({"--layout", GetParam(), "--initialize-on-rank-zero"}));
}

TEST_P(SolverLayout, MatchesSerialRunWithRandomChanges) {
  expect_job_matches_serial(4, 8, get_workload({"--layout", GetParam(), "--wet", "random"}));
}

TEST(TiledSolver, MatchesSerialRunWithRandomChanges) {
  for (const char* storage : {"--tiled", "--compact"})
    expect_job_matches_serial(2, 2, get_workload({"--wet", "random", storage}));
}

TEST_P(SolverLayout, MatchesSerialRunWithMoreWorkersThanRows) {
  expect_job_matches_serial(2, 20, {"--layout", GetParam(), "--size", "8KiB", "--steps", "3"});
}

void expect_serial_checksum_after_kill(unsigned node_index, const Arguments& arguments) {
  const Arguments workload =
      join_arguments(arguments, {"--size", "1MiB", "--steps", "400", "--progress", "20"});
  Job job(
      {.node_count = 3, .worker_count = 6, .command = build_command("tidemark-bench", workload)});
  job.wait_for_output("step 20\n");
  job.signal_node(node_index, SIGKILL);
  EXPECT_EQ(extract_checksum(job.wait_for_exit()), compute_serial_checksum(workload));
}

TEST_P(SolverLayout, MatchesSerialRunAfterRankZerosNodeIsKilled) {
  expect_serial_checksum_after_kill(0, {"--layout", GetParam()});
}

TEST(GlobalCounter, MatchesSerialRun) {
  expect_job_matches_serial(4, 13, get_workload({"--global-counter"}));
}

TEST(GlobalCounter, MatchesSerialRunAfterNodeIsKilled) {
  expect_serial_checksum_after_kill(1, {"--global-counter"});
}

TEST_P(SolverLayout, StagedSchemeMatchesSerialRunAfterNodeIsKilled) {
  expect_serial_checksum_after_kill(GetParam() == "columns" ? 1 : 0,
                                    select_staged_scheme({"--layout", GetParam()}));
}

TEST_P(SolverLayout, StagedSchemeMatchesSerialRun) {
  const Arguments staged = select_staged_scheme({"--layout", GetParam()});
  expect_job_matches_serial(3, 7, get_workload(staged));
  expect_job_matches_serial(
      2, 12, join_arguments(staged, {"--size", "8KiB", "--steps", "3", "--wet", "random"}));
}

INSTANTIATE_TEST_SUITE_P(, SolverLayout, kLayouts);

// Three nodes on a loopback address of this process's own, so that tests share no port.
ProcessResult run_socket_baseline(const Arguments& arguments,
                                  const std::string& program = "tidemark-baseline") {
  const pid_t id = ::getpid();
  const std::string address = fmt::format("127.{}.{}.{}", 64 + (id >> 16), id >> 8 & 255, id & 255);
  return run_program(build_command(
      program, join_arguments(arguments, {"--hosts", fmt::format("{0},{0},{0}", address),
                                          "--base-port", "9000"})));
}

TEST(GlobalCounter, BaselinesMatchSerialRun) {
  const Arguments workload = get_workload({"--global-counter"});
  for (const Arguments& options : {Arguments{"--system", "halo", "--workers", "13"},
                                   Arguments{"--system", "partner", "--workers", "6"}}) {
    EXPECT_EQ(extract_checksum(run_socket_baseline(join_arguments(workload, options))),
              compute_serial_checksum(workload));
  }
}

class Baseline : public testing::TestWithParam<std::tuple<std::string, std::string>> {};

TEST_P(Baseline, MatchesSerialRunOverSockets) {
  const auto& [layout, system] = GetParam();
  for (const Arguments& workload :
       {get_workload(), Arguments{"--size", "4KiB", "--wet", "random"}}) {
    for (const Arguments& arguments : {workload, select_staged_scheme(workload)}) {
      const ProcessResult result = run_socket_baseline(
          join_arguments(arguments, {"--layout", layout, "--system", system, "--workers", "12"}));
      EXPECT_EQ(extract_checksum(result), compute_serial_checksum(arguments))
          << testing::PrintToString(arguments);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Baseline,
                         testing::Combine(kLayouts, testing::Values("halo", "partner",
                                                                    "partner-lz4", "periodic")));

TEST(Mesh, AllSystemsMatchTheSerialRun) {
  // With the second size, some ranks have no element.
  for (const char* size : {"3MiB", "1KiB"}) {
    const auto select_system = [&](const char* system) {
      return Arguments{"--size", size, "--steps", "4", "--system", system};
    };
    const std::string expected_checksum =
        extract_checksum(run_program(build_command("tidemark-mesh", select_system("serial"))));
    EXPECT_EQ(extract_checksum(run_socket_baseline(
                  join_arguments(select_system("halo"), {"--workers", "12"}), "tidemark-mesh")),
              expected_checksum);
    for (const char* system : {"tidemark", "tiled", "compact"}) {
      const Arguments command = build_command("tidemark-mesh", select_system(system));
      EXPECT_EQ(extract_checksum(run_job({.node_count = 2, .worker_count = 5, .command = command})),
                expected_checksum)
          << system << " with " << size;
    }
  }
}

// The first launch leaves its checkpoint of step 10, from which the second continues.
TEST_P(SolverLayout, TunedBaselineMatchesSerialRunAfterARelaunch) {
  const Arguments workload{"--layout", GetParam(), "--size", "1MiB", "--steps", "15"};
  for (const Arguments& arguments : {workload, select_staged_scheme(workload)}) {
    const TemporaryDirectory directory;
    const Arguments options{
        "--system",          "tuned", "--workers", "6", "--mtbf", "1e12", "--checkpoint-directory",
        directory.get_path()};
    for (int launch_index = 0; launch_index < 2; ++launch_index) {
      EXPECT_EQ(extract_checksum(run_socket_baseline(join_arguments(arguments, options))),
                compute_serial_checksum(arguments));
    }
    const ProcessResult result =
        run_socket_baseline(join_arguments({"--size", "2MiB", "--steps", "15"}, options));
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.error_output, HasSubstr(".checkpoint is missing, or is that of another"));
  }
}

TEST(BaselineOptions, RefusesPartnerWithUnequalNodes) {
  const ProcessResult result = run_socket_baseline({"--system", "partner", "--workers", "4"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("4 workers on 3 nodes"));
}

TEST(FirstRead, CountsBytesThatOtherNodesWrote) {
  // The grid has 512 rows of 513 words, and each node writes 256 rows.
  for (const auto& [pattern, remote_column_count] :
       {std::pair{"whole", 513}, {"column", 257}, {"tile", 0}}) {
    const ProcessResult result = run_job(
        {.node_count = 2,
         .worker_count = 4,
         .command = build_command("tidemark-first-read",
                                  {"--nodes", "2", "--size", "2101248", "--pattern", pattern})});
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(nlohmann::json::parse(result.output).at("remote_bytes"),
              256 * remote_column_count * 8)
        << pattern;
  }
}

TEST(BenchmarkScript, PrintsComparison) {
  const ProcessResult result = run_program(join_arguments(
      {"python3", "-B", BENCHMARK_SCRIPT, "loopback", "--build-directory",
       std::string(BINARY_DIRECTORY) + "/.."},
      get_workload({"--nodes", "2", "--runs", "1", "--systems", BENCHMARK_SYSTEMS})));
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr(compute_serial_checksum(get_workload())));
  for (const char* text :
       {"| tidemark ", "| partner ", "Roofline ms", "Whole run of 18 steps", "coherence"}) {
    EXPECT_THAT(result.output, HasSubstr(text));
  }
}

}  // namespace
}  // namespace tidemark::test
