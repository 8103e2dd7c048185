// Whole jobs of `tidemark node` processes with managed etcd, under the counter example.
#include "support/job.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "cli/job/job_description.h"
#include "etcd/cluster_observer.h"
#include "etcd/loopback.h"
#include "etcd/managed/data_directory.h"

namespace tidemark::test {
namespace {

constexpr unsigned kStepDelayMs = 10;
// The counter example prints every 100th step.
constexpr unsigned kProgressInterval = 100;

class EtcdJobTest : public testing::Test {
 protected:
  void start_job(unsigned host_count) {
    hosts_ = get_loopback_hosts(host_count);
    port_ = find_free_ports(hosts_[0], 1 + kManagedEtcdPortsPerNode);
    JobDescription job{.worker_count = host_count, .job_id = "test", .secret = kSecret};
    // Without process images, `auto` marks each restart as unverified. The modes are in the key.
    job.restart.mode = TIDEMARK_HAS_RESTART ? RestartMode::automatic : RestartMode::phases;
    if (TIDEMARK_HAS_RESTART) job.restart.replication = ReplicationMode::automatic;
    for (const std::string& host : hosts_) job.addresses.push_back({host, port_});
    observer_.emplace(
        ManagedEtcdOptions{{}, job.addresses, get_job_key(job), static_cast<uint16_t>(port_ + 1)});
    nodes_.resize(host_count);
    for (unsigned node = 0; node < host_count; ++node) start_node(node);
    wait_for_progress();
  }

  void start_node(unsigned node) {
    std::vector<std::string> command{get_tidemark_executable(),
                                     "node",
                                     "--hosts",
                                     fmt::format("{}", fmt::join(hosts_, ",")),
                                     "--port",
                                     std::to_string(port_),
                                     "--job-id",
                                     "test",
                                     "--node-index",
                                     std::to_string(node)};
    if (!TIDEMARK_HAS_RESTART) command.insert(command.end(), {"--restart", "phases"});
    if (has_run_directory_) command.insert(command.end(), {"--run-directory", "run"});
    command.insert(command.end(), {"--", COUNTER_EXAMPLE, std::to_string(step_count_),
                                   std::to_string(kStepDelayMs)});
    nodes_[node] = std::make_shared<Process>(
        directory_, command, std::vector<std::string>{std::string("TIDEMARK_SECRET=") + kSecret});
    all_processes_.push_back(nodes_[node]);
    running_nodes_.insert(node);
  }

  void signal_node(unsigned node, int signal_number) {
    ASSERT_EQ(::kill(-nodes_[node]->get_process_id(), signal_number), 0);
    running_nodes_.erase(node);
    if (signal_number == SIGKILL) nodes_[node]->wait_for_exit();
  }

  LeaderStatus wait_for_voters() { return observer_->wait_for_cluster(running_nodes_, 3); }

  std::string read_all_output() const {
    std::string output;
    for (const auto& process : all_processes_) {
      output += process->read_output() + process->read_error_output();
    }
    return output;
  }

  // Waits for a step that cannot have begun before this call.
  void wait_for_progress() {
    const auto has_printed = [&](unsigned step) {
      return read_all_output().find(fmt::format("counter: step {}\n", step)) != std::string::npos;
    };
    unsigned step = step_count_;
    while (step > 0 && !has_printed(step)) step -= kProgressInterval;
    step += 2 * kProgressInterval;
    ASSERT_LT(step, step_count_) << "the job ends before all faults are injected";
    nodes_[*running_nodes_.begin()]->wait_for_condition([&] { return has_printed(step); },
                                                        "the job advances");
  }

  void expect_correct_result() {
    for (const unsigned node : running_nodes_) {
      const ProcessResult result = nodes_[node]->wait_for_exit();
      EXPECT_EQ(result.exit_status, 0) << result;
    }
    EXPECT_THAT(read_all_output(), testing::HasSubstr(fmt::format("{} increments, as expected",
                                                                  step_count_ * hosts_.size())));
    wait_until([&] { return directory_.find_processes().empty(); }, "all processes have ended");
  }

  void TearDown() override {
    if (HasFailure()) std::cout << read_all_output();
  }

  static constexpr const char* kSecret = "a secret for the etcd tests only";
  TemporaryDirectory directory_;
  std::vector<std::string> hosts_;
  uint16_t port_ = 0;
  unsigned step_count_ = 2500;
  // Without one, the restart of a rank that has printed is unverified.
  bool has_run_directory_ = true;
  std::optional<ClusterObserver> observer_;
  std::vector<std::shared_ptr<Process>> nodes_;
  std::vector<std::shared_ptr<Process>> all_processes_;
  std::set<unsigned> running_nodes_;
};

// A sanitizer needs terabytes of address space.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST_F(EtcdJobTest, RunsWithAFiniteAddressSpace) {
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_AS, &original), 0);
  const rlimit finite{rlim_t{8} << 30, original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_AS, &finite), 0);
  step_count_ = 300;
  start_job(3);
  ::setrlimit(RLIMIT_AS, &original);
  expect_correct_result();
}
#endif

TEST_F(EtcdJobTest, SurvivesKillAndPauseOfEtcdLeader) {
  start_job(4);
  const unsigned killed_node = wait_for_voters().node;
  signal_node(killed_node, SIGKILL);
  wait_for_progress();

  const unsigned paused_node = wait_for_voters().node;
  signal_node(paused_node, SIGSTOP);
  wait_for_progress();
  signal_node(paused_node, SIGCONT);
  running_nodes_.insert(paused_node);
  expect_correct_result();
}

TEST_F(EtcdJobTest, SurvivesRestartOfEveryNodeInTurn) {
  start_job(3);
  const LeaderStatus initial = wait_for_voters();
  for (unsigned node = 0; node < 3; ++node) {
    signal_node(node, SIGKILL);
    start_node(node);
    wait_for_progress();
    EXPECT_EQ(wait_for_voters().cluster_id, initial.cluster_id);
  }
  expect_correct_result();
}

TEST_F(EtcdJobTest, LostQuorumIsReportedBeforeAnyNodeFails) {
  step_count_ = 100'000;
  start_job(3);
  wait_for_voters();
  unsigned stopped_count = 0;
  for (const pid_t process_id : directory_.find_processes()) {
    if (read_file(fmt::format("/proc/{}/comm", process_id)) != "etcd\n") continue;
    if (stopped_count++ < 2) ::kill(process_id, SIGSTOP);
  }
  ASSERT_EQ(stopped_count, 3);
  for (const auto& node : nodes_) node->wait_for_output("cannot use the membership store");
  const ProcessResult status =
      Process(directory_, {get_tidemark_executable(), "status"}).wait_for_exit();
  EXPECT_THAT(status.output, testing::HasSubstr("replication: store_unavailable")) << status;
}

// A mock of etcd has a supported version, but its members exit at once.
TEST_F(EtcdJobTest, DoctorStartsAMemberOnEachHost) {
  const std::filesystem::path mock = directory_.get_path() / "etcd";
  write_file(mock,
             "#!/bin/sh\n[ $1 = --version ] && echo etcd Version: 3.5.0 || echo mock failure\n");
  permissions(mock, std::filesystem::perms::owner_all);
  hosts_ = get_loopback_hosts(2);
  const ProcessResult result =
      Process(
          directory_,
          {get_tidemark_executable(), "doctor", fmt::format("--hosts={}", fmt::join(hosts_, ",")),
           "--node-index=0", "--start-timeout=1",
           fmt::format("--port={}", find_free_ports(hosts_[0], 1 + kManagedEtcdPortsPerNode))},
          {"PATH=" + directory_.get_path().string()})
          .wait_for_exit();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, testing::ContainsRegex("membership store fails.*mock failure"));
}

TEST(FreeSpaceTest, ErrorNamesTheDirectoryAndTheSizes) {
  const TemporaryDirectory directory;
  etcd::check_free_space(directory.get_path());
  // This directory is writable, and its file system has no blocks.
  EXPECT_THAT(
      [] { etcd::check_free_space("/proc/self/fd"); },
      testing::ThrowsMessage<std::exception>(testing::HasSubstr(
          "'/proc/self/fd' (see TMPDIR) has 0 MiB of free space, but an etcd member needs 128")));
}

// The parameters are the signal and the host count.
class RestartOfAllNodesTest : public EtcdJobTest,
                              public testing::WithParamInterface<std::tuple<int, unsigned>> {};

TEST_P(RestartOfAllNodesTest, ReportsTheLossOnceInsteadOfStartingAtStepZero) {
  has_run_directory_ = false;
  const auto [signal_number, host_count] = GetParam();
  step_count_ = 400;
  start_job(host_count);
  for (unsigned node = 0; node < host_count; ++node) signal_node(node, signal_number);
  for (const auto& process : nodes_) process->wait_for_exit();
  wait_until([&] { return directory_.find_processes().empty(); }, "all processes have ended");

  for (unsigned node = 0; node < host_count; ++node) start_node(node);
  for (const auto& process : nodes_) {
    const ProcessResult result = process->wait_for_exit();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_EQ(result.output, "");
    EXPECT_THAT(result.error_output, testing::HasSubstr("membership store were lost"));
  }

  step_count_ = 10;
  for (unsigned node = 0; node < host_count; ++node) start_node(node);
  expect_correct_result();
  EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path() / ".local/state/tidemark"));
}

INSTANTIATE_TEST_SUITE_P(EtcdJob, RestartOfAllNodesTest,
                         testing::Values(std::tuple(SIGKILL, 2U), std::tuple(SIGTERM, 3U)));

// The parameters are the host count and whether the last killed node runs etcd's leader.
class LastTwoHostsTest : public EtcdJobTest,
                         public testing::WithParamInterface<std::tuple<unsigned, bool>> {};

TEST_P(LastTwoHostsTest, JobContinuesWhenKilledNodeRestarts) {
  const auto [host_count, is_leader_killed] = GetParam();
  step_count_ = 1200;
  start_job(host_count);
  while (running_nodes_.size() > 2) {
    signal_node(wait_for_voters().node, SIGKILL);
    wait_for_progress();
  }
  const unsigned leader = observer_->wait_for_cluster(running_nodes_, 2).node;
  const unsigned first_node = *running_nodes_.begin();
  const unsigned node =
      (first_node == leader) == is_leader_killed ? first_node : *running_nodes_.rbegin();
  signal_node(node, SIGKILL);
  start_node(node);
  expect_correct_result();
}

INSTANTIATE_TEST_SUITE_P(EtcdJob, LastTwoHostsTest,
                         testing::Values(std::tuple(3U, true), std::tuple(4U, false)));

}  // namespace
}  // namespace tidemark::test
