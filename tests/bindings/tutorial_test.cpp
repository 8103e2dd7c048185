// The programs of docs/guide/tutorial.md, docs/guide/restartable.md and docs/guide/porting.md.
#include <csignal>
#include <functional>

#include "bindings/programs.h"

namespace tidemark::test {
namespace {

std::string get_last_line(const std::string& output) {
  return output.substr(output.rfind('\n', output.size() - 2) + 1);
}

ProcessResult run_serial_solver(const Command& arguments) {
  const TemporaryDirectory directory;
  return Process(directory, build_native_command("tidemark-tutorial-serial", arguments))
      .wait_for_exit();
}

void expect_serial_checksum(const ProcessResult& result, const Command& arguments) {
  const ProcessResult serial_result = run_serial_solver(arguments);
  ASSERT_THAT(serial_result.output, testing::HasSubstr("checksum"));
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(get_last_line(result.output), get_last_line(serial_result.output));
}

// Kills `node_index` after step 100, and calls `check_job` with the job and its arguments.
void run_with_node_kill(unsigned node_index,
                        const std::function<JobOptions(const Command&)>& build_options,
                        const std::function<void(Job&, const Command&)>& check_job) {
  // A job that ends before the signal arrives has restarted no rank, so a longer one follows.
  for (unsigned step_count = 400; step_count <= 25600; step_count *= 4) {
    const Command arguments = {"150", std::to_string(step_count)};
    Job job(build_options(arguments));
    job.wait_for_output("step 100\n");
    job.signal_node(node_index, SIGKILL);
    ASSERT_NO_FATAL_FAILURE(check_job(job, arguments));
    const nlohmann::json report = job.read_report();
    for (const nlohmann::json& node : report.at("nodes")) {
      if (!node.at("restarts").empty()) return;
    }
  }
  FAIL() << "no rank was restarted";
}

TEST(Tutorial, ListingsEqualTheSources) {
  const TemporaryDirectory directory;
  const std::string expected_listings = run_script(directory, R"(
    cd "$SOURCE_DIRECTORY/examples/tutorial"
    cat serial.cpp
    diff -U 100 serial.cpp parallel.cpp | tail -n +4
    diff -U 100 parallel.cpp restartable.cpp | tail -n +4)");
  const std::string listings = run_script(directory, R"(
    awk '/^```/ { is_listing = /^```(cpp|diff)$/; next } is_listing' \
      "$SOURCE_DIRECTORY/docs/guide/tutorial.md"
    awk '/^```/ { is_listing = /^```diff$/; next } is_listing' \
      "$SOURCE_DIRECTORY/docs/guide/restartable.md")");
  EXPECT_EQ(listings, expected_listings);
}

TEST(Tutorial, PortEqualsSerialRun) {
  const Command arguments = {"101", "50"};
  expect_serial_checksum(
      run_job({.worker_count = 7,
               .command = build_native_command("tidemark-tutorial-parallel", arguments)}),
      arguments);
}

TEST(Tutorial, PortPrintsTheSerialOutputAfterNodeKill) {
  const auto build_options = [](const Command& arguments) {
    return JobOptions{.node_count = 4,
                      .worker_count = 8,
                      .command = build_native_command("tidemark-tutorial-parallel", arguments)};
  };
  run_with_node_kill(0, build_options, [](Job& job, const Command& arguments) {
    const ProcessResult result = job.wait_for_exit();
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(result.output, run_serial_solver(arguments).output);
  });
}

JobOptions build_aquifer_options(const Command& arguments) {
  return {.node_count = 4,
          .worker_count = 5,
          .command = build_native_command("tidemark-example-aquifer", arguments),
          .environment = {"OMP_NUM_THREADS=2", "OMP_WAIT_POLICY=passive"}};
}

void expect_undisturbed_aquifer_files(Job& job, const Command& arguments) {
  const ProcessResult result = job.wait_for_exit();
  ASSERT_EQ(result.exit_status, 0) << result;
  JobOptions options = build_aquifer_options(arguments);
  options.worker_count = 1;
  options.node_count = 1;
  options.options = {"--replicas", "1"};
  Job undisturbed_job(options);
  const ProcessResult expected_result = undisturbed_job.wait_for_exit();
  ASSERT_EQ(expected_result.exit_status, 0) << expected_result;
  EXPECT_EQ(result.output, expected_result.output);
  const std::string script = "sha256sum gauges.txt maps.nc";
  EXPECT_EQ(run_script(job, script), run_script(undisturbed_job, script));

  const size_t side_length = std::stoul(arguments[0]);
  const size_t step_count = std::stoul(arguments[1]);
  EXPECT_EQ(std::stoul(run_script(job, "wc -l < gauges.txt")), step_count / 5);
  EXPECT_GT(std::filesystem::file_size(job.get_path() / "maps.nc"),
            step_count / 50 * side_length * side_length * sizeof(double));
}

TEST(Aquifer, FilesEqualAnUndisturbedRunAfterNodeKill) {
  if (!kHasFortran) GTEST_SKIP() << "no Fortran compiler";
  // Node 0 runs the rank that has both files open.
  for (const unsigned node_index : {0, 2}) {
    run_with_node_kill(node_index, build_aquifer_options, expect_undisturbed_aquifer_files);
  }
}

class RestartableSolver : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "fortran" && !kHasFortran) GTEST_SKIP() << "no Fortran compiler";
  }

  static JobOptions build_options(const Command& arguments) {
    const std::string program =
        GetParam() == "cpp" ? "tidemark-tutorial-restartable" : "tidemark-example-groundwater";
    return {.node_count = 4,
            .worker_count = 5,
            .command = GetParam() == "python"
                           ? build_python_command("examples/python/groundwater.py", arguments)
                           : build_native_command(program, arguments),
            .environment = {"OMP_NUM_THREADS=3", "OMP_WAIT_POLICY=passive"}};
  }
};

TEST_P(RestartableSolver, WorksWithFewerRowsThanWorkers) {
  const Command arguments = {"3", "5"};
  expect_serial_checksum(run_job(build_options(arguments)), arguments);
}

TEST_P(RestartableSolver, EqualsSerialRunAfterNodeKill) {
  run_with_node_kill(0, build_options, [](Job& job, const Command& arguments) {
    expect_serial_checksum(job.wait_for_exit(), arguments);
  });
}

TEST_P(RestartableSolver, ResumesWithOtherWorkerCounts) {
  const TemporaryDirectory storage;
  const std::string directory = storage.get_path();
  std::vector<std::string> resume_options;
  for (const unsigned worker_count : {8, 5}) {
    JobOptions options = build_options({"60", "100000000"});
    options.worker_count = worker_count;
    options.options = resume_options;
    options.options.insert(options.options.end(),
                           {"--snapshot-directory", directory, "--snapshot-interval=0.05"});
    Job job(options);
    job.wait_for_output("wrote the snapshot");
    job.send_signal(SIGTERM);
    job.wait_for_exit();
    resume_options = {"--resume", directory};
  }
  // A step has two barriers, so this many steps are beyond the snapshot.
  const std::string barrier_count =
      run_script(storage, "ls barrier-*.manifest | cut -d- -f2 | sort -n | tail -1");
  const Command arguments = {"60", std::to_string(std::stoull(barrier_count) / 2 + 20)};
  JobOptions options = build_options(arguments);
  options.worker_count = 13;
  options.options = resume_options;
  expect_serial_checksum(run_job(options), arguments);
}

INSTANTIATE_TEST_SUITE_P(Languages, RestartableSolver, testing::Values("cpp", "fortran", "python"),
                         [](const auto& information) { return information.param; });

}  // namespace
}  // namespace tidemark::test
