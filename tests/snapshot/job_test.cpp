// Snapshots of real jobs. The worker exits with 1 unless its memory matches its barrier count.
#include "support/job.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "snapshot/directory.h"

namespace tidemark::test {
namespace {

namespace fs = std::filesystem;
using Arguments = std::vector<std::string>;
using testing::HasSubstr;
using testing::Not;

class SnapshotJob : public testing::Test {
 protected:
  static std::unique_ptr<Job> start_job(const Arguments& options, unsigned node_count = 3,
                                        unsigned worker_count = 4) {
    return std::make_unique<Job>(JobOptions{node_count, worker_count, options, {WORKER_PROGRAM}});
  }

  static ProcessResult stop_job(Job& job) {
    write_file(job.get_path() / "stop", "");
    return job.wait_for_exit();
  }

  static void expect_success(Job& job) {
    const ProcessResult result = stop_job(job);
    EXPECT_EQ(result.exit_status, 0) << result;
  }

  uint64_t get_newest_barrier() const {
    const std::vector<SnapshotFileName> manifests = list_manifests(directory_);
    return manifests.empty() ? 0 : manifests.front().barrier_count;
  }

  void wait_for_snapshot(
      Job& job, const std::function<void()>& request = [] {}) const {
    const uint64_t barrier = get_newest_barrier();
    request();
    job.wait_for_condition([&] { return get_newest_barrier() > barrier; }, "a new snapshot");
  }

  // Leaves exactly two generations.
  void write_two_generations() const {
    const auto job = start_job({write_option_, "--snapshot-interval=0.02"});
    for (int index = 0; index < 2; ++index) wait_for_snapshot(*job);
    job->wait_for_condition([&] { return get_newest_barrier() > 20; }, "20 steps");
    expect_success(*job);
  }

  fs::path get_part_path(size_t generation_index) const {
    const Generation generation(directory_, list_manifests(directory_).at(generation_index));
    const auto& parts = generation.get_manifest().parts;
    return directory_ / std::max_element(parts.begin(), parts.end(), [](auto& left, auto& right) {
                          return left.size_bytes < right.size_bytes;
                        })->file_name;
  }

  static void flip_byte(const fs::path& path, size_t offset) {
    std::string contents = read_file(path);
    contents.at(offset) ^= 1;
    write_file(path, contents);
  }

  void expect_resume_from(uint64_t barrier, unsigned node_count = 2) const {
    const ProcessResult result = stop_job(*start_job({resume_option_}, node_count, 5));
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.error_output, HasSubstr(fmt::format("started at barrier {}\n", barrier)));
  }

  static void expect_refusal(const Arguments& options, const std::string& message) {
    const ProcessResult result = stop_job(*start_job(options));
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.error_output, HasSubstr(message));
    EXPECT_THAT(result.error_output, Not(HasSubstr("started at barrier")));
  }

  size_t count_files() const { return std::distance(fs::directory_iterator(directory_), {}); }

  TemporaryDirectory storage_;
  const fs::path directory_ = storage_.get_path() / "snapshots";
  const std::string write_option_ = "--snapshot-directory=" + directory_.string();
  const std::string resume_option_ = "--resume=" + directory_.string();
};

TEST_F(SnapshotJob, KeepsTwoGenerationsAndResumesOnOtherNodes) {
  write_two_generations();
  EXPECT_EQ(list_manifests(directory_).size(), 2);
  EXPECT_EQ(count_files(), 2 * (1 + 3));
  expect_resume_from(get_newest_barrier(), 2);
  expect_resume_from(get_newest_barrier(), 5);
}

TEST_F(SnapshotJob, SignalReachesLauncherNodesAndWorkers) {
  const auto job = start_job({write_option_});
  job->wait_for_output("started at barrier 0");
  wait_for_snapshot(*job, [&] { job->send_signal(SIGUSR1); });
  wait_for_snapshot(*job, [&] { job->signal_node(2, SIGUSR1); });
  wait_for_snapshot(*job, [&] {
    for (const pid_t process_id : job->find_processes()) ::kill(process_id, SIGUSR1);
  });
  const ProcessResult result = stop_job(*job);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, Not(HasSubstr("killed")));
}

TEST_F(SnapshotJob, SignalIsConfigurable) {
  const auto job = start_job({write_option_, "--snapshot-signal=sigusr2"});
  job->wait_for_output("started at barrier 0");
  wait_for_snapshot(*job, [&] { job->send_signal(SIGUSR2); });
  expect_success(*job);
}

TEST_F(SnapshotJob, ResumesAfterAllNodesAreKilledWhileWriting) {
  Arguments options = {write_option_, "--snapshot-interval=0.001"};
  for (unsigned round = 0; round < 4; ++round) {
    const uint64_t barrier = get_newest_barrier();
    if (round == 1) options.push_back(resume_option_);
    const unsigned node_count = 2 + round % 3;
    const auto job = start_job(options, node_count, 3 + round);
    job->wait_for_output(fmt::format("started at barrier {}\n", barrier));
    for (int index = 0; index < 3; ++index) wait_for_snapshot(*job);
    for (unsigned node = 0; node < node_count; ++node) job->signal_node(node, SIGKILL);
    EXPECT_THAT(job->wait_for_exit().error_output, Not(HasSubstr("wrong values")));
  }
  expect_resume_from(get_newest_barrier());
}

// Under --restart auto, a start in main could repeat outputs.
TEST_F(SnapshotJob, LostShardFallsBackToMainOnlyUnderPhases) {
  for (const bool has_phases : {false, true}) {
    fs::remove_all(directory_);
    const auto job =
        start_job({write_option_, "--snapshot-interval=0.02", "--unavailable-timeout=20",
                   has_phases ? "--restart=phases" : "--restart=auto"});
    job->wait_for_output("wrote the snapshot");
    for (const int signal_number : {SIGSTOP, SIGKILL}) {
      for (const unsigned node : {0, 1}) job->signal_node(node, signal_number);
    }
    if (has_phases) job->wait_for_output("it has discarded the later commits");
    const ProcessResult result = has_phases ? stop_job(*job) : job->wait_for_exit();
    EXPECT_EQ(result.exit_status, has_phases ? 0 : 1) << result;
    EXPECT_EQ(result.error_output.find("falls back") != std::string::npos, has_phases) << result;
  }
}

// The other nodes repeat the snapshot, and remove its files before the coordinator continues.
TEST_F(SnapshotJob, PublicationThatAnEpochInterruptsIsRepeatedWithoutAnError) {
  Job job({.options = {write_option_},
           .command = {WORKER_PROGRAM},
           .environment = {"LD_PRELOAD=" HELD_RENAME_LIBRARY,
                           "ASAN_OPTIONS=verify_asan_link_order=0"}});
  job.wait_for_output("started at barrier 0");
  write_file(job.get_path() / "hold", "");
  ::kill(job.get_node_process_id(0), SIGUSR1);
  job.wait_for_condition([&] { return fs::exists(job.get_path() / "held"); }, "a publication");
  const std::set<SnapshotFileName> names = list_files(directory_);
  const auto temporary_name =
      std::ranges::find(names, SnapshotFileKind::temporary, &SnapshotFileName::kind);
  ASSERT_NE(temporary_name, names.end());
  job.signal_node(2, SIGKILL);
  job.wait_for_condition([&] { return !list_files(directory_).contains(*temporary_name); },
                         "the removal of the temporary manifest");
  fs::remove(job.get_path() / "hold");
  job.wait_for_output("wrote the snapshot");
  const ProcessResult result = stop_job(job);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, Not(HasSubstr("FAILED")));
  EXPECT_GT(get_newest_barrier(), temporary_name->barrier_count);
  expect_resume_from(get_newest_barrier());
}

class SnapshotNodeFailure : public SnapshotJob, public testing::WithParamInterface<unsigned> {};

TEST_P(SnapshotNodeFailure, SnapshotsContinueAfterKillWhileWriting) {
  const auto job = start_job({write_option_, "--snapshot-interval=0.001"});
  wait_for_snapshot(*job);
  job->signal_node(GetParam(), SIGKILL);
  for (int index = 0; index < 4; ++index) wait_for_snapshot(*job);
  job->restart_node(GetParam());
  for (int index = 0; index < 2; ++index) wait_for_snapshot(*job);
  expect_success(*job);
  EXPECT_EQ(list_manifests(directory_).size(), 2);
  expect_resume_from(get_newest_barrier());
}

TEST_P(SnapshotNodeFailure, EvictedNodeThatContinuesDamagesNothing) {
  const auto job = start_job({write_option_, "--snapshot-interval=0.001"});
  wait_for_snapshot(*job);
  job->signal_node(GetParam(), SIGSTOP);
  for (int index = 0; index < 4; ++index) wait_for_snapshot(*job);
  job->signal_node(GetParam(), SIGCONT);
  wait_for_snapshot(*job);
  expect_success(*job);
  expect_resume_from(get_newest_barrier());
}

TEST_P(SnapshotNodeFailure, ResumeSurvivesKill) {
  write_two_generations();
  const auto job = start_job({resume_option_, "--verbose"});
  job->wait_for_output("reading the snapshot");
  job->signal_node(GetParam(), SIGKILL);
  const ProcessResult result = stop_job(*job);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, Not(HasSubstr("started at barrier 0")));
}

INSTANTIATE_TEST_SUITE_P(, SnapshotNodeFailure, testing::Values(0, 2));

TEST_F(SnapshotJob, DamagedGenerationGivesPreviousOneAndThenRefusal) {
  write_two_generations();
  const fs::path previous_part = get_part_path(1);
  fs::resize_file(get_part_path(0), 5000);
  expect_resume_from(list_manifests(directory_).at(1).barrier_count);
  fs::remove(previous_part);
  expect_refusal({resume_option_}, previous_part.string() + " is missing");
}

TEST_F(SnapshotJob, CorruptPageGivesPreviousGenerationAndThenRefusal) {
  write_two_generations();
  const fs::path previous_part = get_part_path(1);
  flip_byte(get_part_path(0), 12345);
  expect_resume_from(list_manifests(directory_).at(1).barrier_count);
  flip_byte(previous_part, 12345);
  expect_refusal({resume_option_}, previous_part.string() + " does not match its checksum");
}

TEST_F(SnapshotJob, NeverStartsCold) {
  expect_refusal({resume_option_}, "has no complete snapshot");
  fs::create_directory(directory_);
  expect_refusal({resume_option_, write_option_}, "has no complete snapshot");
  write_two_generations();
  expect_refusal({write_option_}, "has snapshots of an earlier job");
  expect_refusal({resume_option_, "--base-address=0x300000000000"}, "requires --base-address");
}

TEST_F(SnapshotJob, ConcurrentJobCannotReplaceTheSnapshots) {
  const auto first_job = start_job({write_option_});
  const auto second_job = start_job({write_option_});
  for (Job* job : {first_job.get(), second_job.get()}) job->wait_for_output("started at barrier 0");
  wait_for_snapshot(*first_job, [&] { first_job->send_signal(SIGUSR1); });
  const uint64_t barrier = get_newest_barrier();
  second_job->send_signal(SIGUSR1);
  second_job->wait_for_output("FAILED, and the job continues: another job has written");
  expect_success(*second_job);
  expect_success(*first_job);
  EXPECT_EQ(count_files(), 1 + 3);
  expect_resume_from(barrier);
}

TEST_F(SnapshotJob, ConcurrentResumedJobCannotReplaceTheSnapshots) {
  write_two_generations();
  const auto first_job = start_job({write_option_, resume_option_});
  const auto second_job = start_job({write_option_, resume_option_});
  for (Job* job : {first_job.get(), second_job.get()}) job->wait_for_output("started at barrier");
  wait_for_snapshot(*first_job, [&] { first_job->send_signal(SIGUSR1); });
  second_job->send_signal(SIGUSR1);
  second_job->wait_for_output("FAILED, and the job continues: another job has written");
  expect_success(*second_job);
  wait_for_snapshot(*first_job, [&] { first_job->send_signal(SIGUSR1); });
  expect_success(*first_job);
  EXPECT_EQ(count_files(), 2 * (1 + 3));
  expect_resume_from(get_newest_barrier());
}

// A limit on the file size fails write() halfway through a part, as a full disk does.
TEST_F(SnapshotJob, FailedWriteLeavesJobAndPreviousGeneration) {
  const auto job = start_job({write_option_});
  job->wait_for_output("started at barrier 0");
  const pid_t node = job->get_node_process_id(1);
  // By then every page has been written.
  while (get_newest_barrier() < 20) wait_for_snapshot(*job, [&] { ::kill(node, SIGUSR1); });
  const uint64_t barrier = get_newest_barrier();

  rlimit limit{1000, RLIM_INFINITY};
  ASSERT_EQ(::prlimit(node, RLIMIT_FSIZE, &limit, nullptr), 0);
  ::kill(node, SIGUSR1);
  job->wait_for_output("FAILED, and the job continues: node 1: " + directory_.string());
  EXPECT_EQ(count_files(), list_manifests(directory_).size() * (1 + 3));
  expect_resume_from(barrier);

  limit.rlim_cur = RLIM_INFINITY;
  ASSERT_EQ(::prlimit(node, RLIMIT_FSIZE, &limit, nullptr), 0);
  wait_for_snapshot(*job, [&] { ::kill(node, SIGUSR1); });
  expect_success(*job);
}

}  // namespace
}  // namespace tidemark::test
