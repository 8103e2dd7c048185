// Members of the managed etcd that hang, pause, or fail while the cluster changes.
#include <asio/ip/tcp.hpp>
#include <thread>

#include "etcd/managed/discovery.h"
#include "etcd/managed_store_fixture.h"

namespace tidemark::test {
namespace {

using namespace std::chrono_literals;

class MemberFailureTest : public ManagedStoreTest {
 protected:
  std::optional<pid_t> find_member_process(unsigned node) const {
    for (const pid_t process_id : directory_.find_processes()) {
      const std::string command = read_file(fmt::format("/proc/{}/cmdline", process_id));
      if (command.find(fmt::format("--name={}-", node)) != std::string::npos) return process_id;
    }
    return std::nullopt;
  }

  void stop_member_until_replaced(unsigned node) {
    // The watchdog allows more time before its first successful check.
    std::this_thread::sleep_for(2s);
    const pid_t process_id = find_member_process(node).value();
    ASSERT_EQ(::kill(process_id, SIGSTOP), 0);
    wait_until([&] { return find_member_process(node) != process_id; }, "the member has ended");
  }
};

TEST_F(MemberFailureTest, HungMemberIsReplaced) {
  start_cluster(4, 3);
  stop_member_until_replaced(1);
  wait_for_voters(3);
  signal_node(2, SIGKILL);
  increment_version(0);
}

class LostQuorumTest : public MemberFailureTest {
 protected:
  void SetUp() override { start_cluster(4, 3); }

  void kill_two_voters() {
    for (const unsigned node : {1, 2}) signal_node(node, SIGSTOP);
    for (const unsigned node : {1, 2}) signal_node(node, SIGKILL);
  }

  void shut_down_two_voters() {
    for (const unsigned node : {1, 2}) send_request(node, {{"leave", true}});
    kill_two_voters();
  }
};

TEST_F(LostQuorumTest, ClosedConnectionsRestoreNoQuorum) {
  // This allows the nodes to open any connections in the background.
  std::this_thread::sleep_for(3s);
  kill_two_voters();
  for (const unsigned node : {1, 2}) start_node(node);
  expect_no_cluster(1);
}

TEST_F(LostQuorumTest, QuorumReturnsOnceEveryNodeAnswers) {
  shut_down_two_voters();
  start_node(1);
  expect_no_cluster(1);
  start_node(2);
  for (const unsigned node : running_nodes_) increment_version(node);
  wait_for_voters(3);
}

TEST_F(LostQuorumTest, SurvivorThatMissedAConfigurationRestoresNoQuorum) {
  send_request(1, {{"members", {1, 2}}, {"version", members_version_ + 1}});
  shut_down_two_voters();
  for (const unsigned node : {1, 2}) start_node(node);
  expect_no_cluster(1);
}

TEST_F(LostQuorumTest, SurvivorThatLacksAVersionRestoresNoQuorum) {
  while (members_version_ <= version_) announce_members();
  shut_down_two_voters();
  for (const unsigned node : {1, 2}) start_node(node);
  expect_no_cluster(1);
}

TEST_F(MemberFailureTest, HungMemberOfAPairIsRestarted) {
  start_cluster(2, 2);
  stop_member_until_replaced(1);
  increment_version(0);
}

TEST_F(MemberFailureTest, PausingNodeOutsideTheJobKeepsItsVote) {
  options_.failure_timeout = 1h;
  const LeaderStatus initial = start_cluster(3, 3);
  const unsigned node = (initial.node + 1) % 3;
  signal_node(node, SIGSTOP);
  announce_members();
  std::this_thread::sleep_for(3 * etcd::kExchangeTimeout);
  signal_node(node, SIGCONT);
  EXPECT_EQ(wait_for_voters(3).voters, initial.voters);
  // An exit needs no timeout.
  signal_node(node, SIGKILL);
  wait_for_voters(2);
}

TEST_F(MemberFailureTest, SilentConnectionsDoNotExcludeAnExchange) {
  define_nodes(2);
  const etcd::ClusterLayout layout(options_);
  etcd::ClusterState state(options_.node);
  etcd::Discovery discovery(layout, options_.key, state);
  asio::io_context io_context;
  std::vector<asio::ip::tcp::socket> sockets;
  // The exchange has a timeout of its own, so each attempt follows new connections.
  wait_until(
      [&] {
        sockets.clear();
        while (sockets.size() < 200) {
          sockets.emplace_back(io_context)
              .connect({asio::ip::make_address(layout.get_host(options_.node)),
                        layout.get_port(options_.node, etcd::Port::discovery)});
          // The first byte of a TLS handshake.
          sockets.back().send(asio::buffer("\x16", 1));
        }
        return !discovery.exchange_statuses({options_.node}).empty();
      },
      "an exchange succeeds");
}

// The parameter says whether the leader fails.
class PromotionTest : public MemberFailureTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Victims, PromotionTest, testing::Bool());

TEST_P(PromotionTest, VoterIsRestoredAfterTheAnnouncement) {
  options_.failure_timeout = 1h;
  start_cluster(3, 3);
  signal_node(2, SIGKILL);
  announce_members();
  for (const unsigned node : running_nodes_) wait_for_redundancy(node);
  const unsigned leader = wait_for_voters(2).node;

  // The learner runs, but its stopped node does not confirm the announcement.
  const std::filesystem::path script = directory_.get_path() / "stopping-etcd";
  write_file(
      script,
      fmt::format("#!/bin/sh\n[ $1 = --version ] || kill -STOP $PPID\nPATH='{}' exec etcd \"$@\"\n",
                  std::getenv("PATH")));
  permissions(script, std::filesystem::perms::owner_all);
  options_.executable = script;
  start_node(2);
  options_.executable = "etcd";
  wait_until([&] { return find_member_process(2).has_value(); }, "the learner has started");
  std::this_thread::sleep_for(2s);

  const unsigned victim = GetParam() ? leader : 1 - leader;
  increment_version(victim);
  signal_node(victim, SIGKILL);
  signal_node(2, SIGCONT);
  start_node(victim);
  for (const unsigned node : running_nodes_) increment_version(node);
}

}  // namespace
}  // namespace tidemark::test
