#include <arpa/inet.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>

#include <csignal>
#include <list>
#include <random>

#include "common/posix.h"
#include "system/expectations.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr uint16_t kDefaultPort = 7460;

// Nodes that `tidemark node` runs on one host.
class StandaloneNodes : public testing::Test {
 protected:
  Process& start_node(unsigned index, const std::vector<std::string>& command) {
    std::vector<std::string> words = {get_tidemark_executable(),
                                      "node",
                                      "--hosts=" + hosts,
                                      fmt::format("--node-index={}", index),
                                      fmt::format("--report=report-{}.json", index),
                                      "--run-directory=run"};
    words.insert(words.end(), options.begin(), options.end());
    words.insert(words.end(), {"--", kWorker});
    words.insert(words.end(), command.begin(), command.end());
    return nodes.emplace_back(directory, words, environment);
  }

  void start_nodes(const std::vector<std::string>& command) {
    nodes.clear();
    for (unsigned index = 0; index < 3; ++index) start_node(index, command);
  }

  // Returns the output of all nodes.
  ProcessResult wait_for_nodes(int expected_status) {
    ProcessResult total{expected_status};
    for (Process& node : nodes) {
      const ProcessResult result = node.wait_for_exit();
      EXPECT_EQ(result.exit_status, expected_status) << result;
      total.output += result.output;
      total.error_output += result.error_output;
    }
    return total;
  }

  TemporaryDirectory directory;
  std::string hosts = fmt::format("{0},{0},{0}", get_private_host(0));
  std::vector<std::string> options;
  std::vector<std::string> environment;
  std::list<Process> nodes;
};

TEST_F(StandaloneNodes, SameLinesRunTwiceWithDefaults) {
  for (unsigned run = 0; run < 2; ++run) {
    start_nodes({"pass_messages"});
    expect_silent_success(wait_for_nodes(0));
    expect_no_leftovers(directory);
  }
  EXPECT_EQ(read_file(directory.get_path() / "run/node-0.pid"),
            fmt::format("{}\n", nodes.front().get_process_id()));
  const auto report = nlohmann::json::parse(read_file(directory.get_path() / "report-1.json"));
  EXPECT_EQ(report.at("nodes").size(), 1);
}

TEST_F(StandaloneNodes, EndedJobInMembershipDirectoryDoesNotAnswerForTheNextRun) {
  options = {"--membership-directory", "membership"};
  for (unsigned run = 0; run < 2; ++run) {
    start_nodes({"wait_at_barrier"});
    expect_silent_success(wait_for_nodes(0));
  }
}

TEST_F(StandaloneNodes, EveryNodeExitsWithTheJobsStatus) {
  start_nodes({"exit_while_others_wait", "1", "7"});
  EXPECT_THAT(wait_for_nodes(7).error_output, HasSubstr("rank 1"));
}

TEST_F(StandaloneNodes, WorkersDoNotInheritTheSecret) {
  environment = {"TIDEMARK_SECRET=correct-horse", "INHERITED=yes"};
  start_nodes({"print_environment"});
  const std::string output = wait_for_nodes(0).output;
  EXPECT_EQ(count_occurrences(output, "INHERITED=yes"), 3);
  EXPECT_EQ(count_occurrences(output, "correct-horse"), 0);
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / ".tidemark-secret"));
}

TEST_F(StandaloneNodes, KilledNodesLeaveNoProcessAndOnlyTheNextRunReportsTheLostJob) {
  start_nodes({"run_until_stopped", "1"});
  nodes.front().wait_for_output("is running");
  for (unsigned index = 0; index < nodes.size(); ++index) {
    const auto marker_path = directory.get_path() / fmt::format("run/node-{}.unfinished", index);
    wait_until([&] { return std::filesystem::exists(marker_path); }, marker_path.string());
  }
  for (Process& node : nodes) node.send_signal(SIGSTOP);
  for (Process& node : nodes) node.send_signal(SIGKILL);
  wait_for_nodes(128 + SIGKILL);
  wait_until([&] { return directory.find_processes().empty(); }, "the end of the workers");
  write_file(directory.get_path() / "stop", "");
  start_nodes({"run_until_stopped", "1"});
  const ProcessResult refusal = wait_for_nodes(1);
  EXPECT_THAT(refusal.error_output, HasSubstr("were lost when all of its nodes stopped"));
  EXPECT_EQ(refusal.output, "");
  start_nodes({"run_until_stopped", "1"});
  expect_success(wait_for_nodes(0));
  expect_no_leftovers(directory);
}

TEST_F(StandaloneNodes, OneMarkerRefusesARunUnlessItsJobHasFinished) {
  const auto get_marker_path = [&](unsigned index) {
    return directory.get_path() / fmt::format("run/node-{}.unfinished", index);
  };
  start_nodes({"run_until_stopped", "1"});
  nodes.front().wait_for_output("is running");
  wait_until([&] { return std::filesystem::exists(get_marker_path(0)); }, "the marker");
  const std::string marker = read_file(get_marker_path(0));
  ASSERT_EQ(::kill(-nodes.front().get_process_id(), SIGKILL), 0);
  nodes.front().wait_for_exit();
  nodes.pop_front();
  write_file(directory.get_path() / "stop", "");
  expect_success(wait_for_nodes(0));
  ASSERT_TRUE(std::filesystem::exists(get_marker_path(0)));
  start_nodes({"run_until_stopped", "1"});
  expect_success(wait_for_nodes(0));

  // The state after a crash of all nodes, of which two have lost their files.
  write_file(get_marker_path(0), marker);
  start_nodes({"run_until_stopped", "1"});
  EXPECT_THAT(wait_for_nodes(1).error_output, HasSubstr("were lost when all of its nodes stopped"));
}

TEST_F(StandaloneNodes, ShutdownOfAHostWithItsEtcdMemberEndsOnlyItsNode) {
  hosts = fmt::format("{},{},{}", get_private_host(0), get_private_host(1), get_private_host(2));
  start_nodes({"run_until_stopped", "1"});
  nodes.front().wait_for_output("is running");
  ASSERT_EQ(::kill(-nodes.front().get_process_id(), SIGTERM), 0);
  EXPECT_EQ(nodes.front().wait_for_exit().exit_status, 128 + SIGTERM);
  nodes.pop_front();
  write_file(directory.get_path() / "stop", "");
  expect_success(wait_for_nodes(0));
  expect_no_leftovers(directory);
}

TEST(StandaloneNode, WarnsIfItsWorkersOutnumberTheCoresThatItIsBoundTo) {
  if (::sysconf(_SC_NPROCESSORS_ONLN) < 2) GTEST_SKIP() << "the machine has one core";
  const TemporaryDirectory directory;
  const ProcessResult result =
      Process(directory,
              {"taskset", "-c", std::to_string(::sched_getcpu()), get_tidemark_executable(), "node",
               "--hosts", get_private_host(0), "--node-index=0", "--replicas=1", "--workers=2",
               "--", kWorker, "wait_at_barrier"})
          .wait_for_exit();
  expect_success(result);
  EXPECT_THAT(result.error_output, HasSubstr("2 workers, but may use only 1 of"));
}

FileDescriptor connect_to_node(unsigned index) {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{AF_INET, htons(kDefaultPort + index)};
  ::inet_pton(AF_INET, get_private_host(0).c_str(), &address.sin_addr);
  check_system_call(::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address),
                    "connect");
  return socket;
}

TEST_F(StandaloneNodes, GarbageClosesItsConnectionAndLeavesTheJobUnharmed) {
  options = {"--failure-timeout", "200"};
  start_nodes({"run_until_stopped", "1"});
  nodes.front().wait_for_output("is running");
  std::mt19937 random(1);
  std::vector<FileDescriptor> idle_connections;
  for (unsigned round = 0; round < 60; ++round) {
    std::string garbage(size_t{256} << round % 10, round < 30 ? '\0' : '\xff');
    if (round % 2 == 0) std::generate(garbage.begin(), garbage.end(), std::ref(random));
    const FileDescriptor connection = connect_to_node(round % 3);
    ::send(connection.get(), garbage.data(), garbage.size(), MSG_NOSIGNAL);
    // Ends when the node closes the connection.
    while (::recv(connection.get(), garbage.data(), garbage.size(), 0) > 0) {
    }
    idle_connections.push_back(connect_to_node(round % 3));
    ::send(idle_connections.back().get(), "x", round % 2, MSG_NOSIGNAL);
  }
  write_file(directory.get_path() / "stop", "");
  const ProcessResult result = wait_for_nodes(0);
  expect_success(result);
  EXPECT_THAT(result.error_output, Not(HasSubstr("evict")));
}

TEST_F(StandaloneNodes, OccupiedPortIsNamed) {
  start_nodes({"run_until_stopped", "1"});
  nodes.front().wait_for_output("is running");
  const ProcessResult result = start_node(1, {"wait_at_barrier"}).wait_for_exit();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr(":7461 (see --port)"));
}

}  // namespace
}  // namespace tidemark::test
