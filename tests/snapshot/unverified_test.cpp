// The unverified mark in a job's status, report and snapshots.
#include <gmock/gmock.h>

#include <csignal>

#include "snapshot/directory.h"
#include "support/job.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

constexpr const char* kMark = "the result of rank 2 is unverified: its command runs a second time";
constexpr const char* kFixture = FIXTURE_DIRECTORY "/version-2";

ProcessResult stop_job(Job& job) {
  write_file(job.get_path() / "stop", "");
  return job.wait_for_exit();
}

bool has_marked_snapshot(const std::string& directory) try {
  return open_newest_generation(directory).get_manifest().header.unverified_result.has_value();
} catch (const std::exception&) {
  // The job has written no generation yet, or has just removed this one.
  return false;
}

TEST(UnverifiedJob, KeepsItsMarkThroughAFailureAndTwoResumes) {
  const TemporaryDirectory storage;
  const std::string directory = storage.get_path() / "snapshots";
  std::vector<std::string> options{"--snapshot-directory=" + directory, "--snapshot-interval=0.05"};
  Job job({3,
           3,
           options,
           {"sh", "-c", R"([ $TIDEMARK_RANK = 2 ] && mkdir once && kill -KILL $$; exec "$0")",
            WORKER_PROGRAM}});
  job.wait_for_output(kMark);
  job.wait_for_condition([&] { return has_marked_snapshot(directory); }, "a snapshot");
  job.signal_node(2, SIGKILL);
  job.wait_for_output("all shard copies are complete");
  EXPECT_THAT(Process(job, {get_tidemark_executable(), "status", "--run-directory", "run"})
                  .wait_for_exit()
                  .output,
              HasSubstr(kMark));
  const ProcessResult result = stop_job(job);
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, HasSubstr(std::string("has finished, but ") + kMark));
  const nlohmann::json report = job.read_report();
  EXPECT_EQ(report.at("exit_status"), 1);
  EXPECT_THAT(report.at("unverified").get<std::string>(), HasSubstr(kMark));

  options.push_back("--resume=" + directory);
  for (const unsigned worker_count : {2, 3}) {
    Job resumed_job({2, worker_count, options, {WORKER_PROGRAM}});
    resumed_job.wait_for_output("wrote the snapshot");
    const ProcessResult resumed_result = stop_job(resumed_job);
    EXPECT_EQ(resumed_result.exit_status, 1) << resumed_result;
    EXPECT_THAT(resumed_result.error_output,
                HasSubstr("has finished, but the result of rank 0 is unverified: before the "
                          "snapshot from which the job resumes, its command runs a second time"));
  }
}

// Every release must read this fixture. Never change it.
TEST(UnverifiedJob, ManifestOfVersionTwoIsRead) {
  const Generation generation = open_newest_generation(kFixture);
  const SnapshotHeader& header = generation.get_manifest().header;
  EXPECT_EQ(header.worker_count, 3);
  EXPECT_THAT(describe_result(header.unverified_result.value()), HasSubstr(kMark));
  EXPECT_EQ(encode_manifest(generation.get_manifest()), read_file(generation.get_manifest_path()));
}

TEST(UnverifiedJob, ExportWritesTheRegionAndFails) {
  const TemporaryDirectory directory;
  const ProcessResult result = Process(directory, {get_tidemark_executable(), "export", kFixture,
                                                   "--region=grid", "--output=grid.bin"})
                                   .wait_for_exit();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, HasSubstr(kMark));
  EXPECT_EQ(read_file(directory.get_path() / "grid.bin").size(), 8);
}

}  // namespace
}  // namespace tidemark::test
