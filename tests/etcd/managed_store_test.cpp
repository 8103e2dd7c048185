#include <future>

#include "etcd/managed/discovery.h"
#include "etcd/managed_store_fixture.h"

namespace tidemark::test {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST_F(ManagedStoreTest, OneOfConcurrentSwapsSucceeds) {
  start_cluster(4, 3);
  for (int round = 0; round < 10; ++round, ++version_) {
    std::vector<std::future<json>> responses;
    responses.reserve(running_nodes_.size());
    for (const unsigned node : running_nodes_) {
      responses.push_back(std::async(std::launch::async, [this, node] {
        return send_request(node, {{"version", version_}, {"value", std::to_string(node)}});
      }));
    }
    for (auto& response : responses) response.wait();
    const json stored = read_register(0);
    ASSERT_EQ(stored["version"], version_ + 1);
    for (const unsigned node : running_nodes_) {
      const json response = responses[node].get();
      if (response.contains("error")) continue;
      EXPECT_EQ(response["is_swapped"], stored["value"] == std::to_string(node));
    }
  }
}

TEST_F(ManagedStoreTest, MembersRunOnDistinctHosts) {
  const LeaderStatus leader = start_cluster(3, 3, 2);
  signal_node(leader.node, SIGKILL);
  announce_members();
  std::set<std::string> hosts;
  for (const etcd::MemberIdentity& voter : wait_for_voters(3).voters) {
    hosts.insert(observer_->get_layout().get_host(voter.node));
  }
  EXPECT_EQ(hosts.size(), 3U);
  increment_version(*running_nodes_.begin());
}

TEST_F(ManagedStoreTest, PausedLeaderIsReplacedAndServesNoStaleValue) {
  const LeaderStatus leader = start_cluster(4, 3);
  signal_node(leader.node, SIGSTOP);
  for (const unsigned node : running_nodes_) increment_version(node);
  announce_members();
  wait_for_voters(3);

  signal_node(leader.node, SIGCONT);
  increment_version(leader.node);
  wait_until([&] { return are_ports_free(leader.node); }, "the removed member has stopped");
}

TEST_F(ManagedStoreTest, EveryNodeRestartsEmptyInTurn) {
  const LeaderStatus initial = start_cluster(3, 3);
  for (const unsigned node : {0, 1, 2, 0}) {
    signal_node(node, SIGKILL);
    start_node(node);
    EXPECT_EQ(wait_for_voters(3).cluster_id, initial.cluster_id);
    increment_version(node);
  }
  for (const etcd::MemberIdentity& voter : wait_for_voters(3).voters) {
    EXPECT_FALSE(initial.voters.contains(voter));
  }
}

TEST_F(ManagedStoreTest, NewNodeFindsClusterWithoutAnyInitialMember) {
  start_cluster(10, 5);
  for (unsigned node = 0; node < 5; ++node) {
    signal_node(node, SIGKILL);
    announce_members();
    wait_for_voters(5);
  }
  start_node(0);
  for (const unsigned node : running_nodes_) increment_version(node);
}

TEST_F(ManagedStoreTest, SurvivesTwoSimultaneousFailuresAndThenOneMore) {
  start_cluster(5, 5);
  signal_node(0, SIGKILL);
  signal_node(1, SIGSTOP);
  announce_members();
  signal_node(wait_for_voters(3).node, SIGKILL);
  for (const unsigned node : running_nodes_) increment_version(node);
}

TEST_F(ManagedStoreTest, SilentFourthVoterIsRemovedWithoutEviction) {
  start_cluster(5, 5);
  signal_node(4, SIGKILL);
  announce_members();
  wait_for_voters(4);
  signal_node(3, SIGSTOP);
  signal_node(wait_for_voters(3).node, SIGKILL);
  for (const unsigned node : running_nodes_) increment_version(node);
}

TEST_F(ManagedStoreTest, RestartedInitialMembersDoNotFormSecondCluster) {
  const LeaderStatus initial = start_cluster(8, 5);
  for (const unsigned node : {0, 1, 2, 3, 4}) {
    signal_node(node, SIGKILL);
    announce_members();
    wait_for_voters(std::min<size_t>(5, running_nodes_.size()));
  }
  // All initial members are empty, and cannot reach the cluster.
  for (const unsigned node : {5, 6, 7}) signal_node(node, SIGSTOP);
  for (const unsigned node : {0, 1, 2, 3, 4}) start_node(node);
  expect_no_cluster(0);

  for (const unsigned node : {5, 6, 7}) signal_node(node, SIGCONT);
  increment_version(0);
  EXPECT_EQ(wait_for_voters(5).cluster_id, initial.cluster_id);
}

TEST_F(ManagedStoreTest, EitherOfTwoHostsRestartsEmpty) {
  const LeaderStatus initial = start_cluster(2, 2);
  for (const bool is_leader_killed : {true, false, true}) {
    const unsigned leader = wait_for_voters(2).node;
    const unsigned node = is_leader_killed ? leader : 1 - leader;
    // The survivor may not have learned that this swap is committed.
    increment_version(node);
    signal_node(node, SIGKILL);
    start_node(node);
    increment_version(node);
    wait_for_redundancy(node);
  }
  EXPECT_EQ(wait_for_voters(2).cluster_id, initial.cluster_id);
}

TEST_F(ManagedStoreTest, ReducedClusterRestoresEitherVoterAndGrowsAgain) {
  const LeaderStatus initial = start_cluster(3, 3);
  signal_node(2, SIGKILL);
  for (const unsigned node : {0, 1}) {
    announce_members();
    for (const unsigned voter : running_nodes_) wait_for_redundancy(voter);
    increment_version(node);
    signal_node(node, SIGKILL);
    start_node(node);
    increment_version(node);
  }
  start_node(2);
  EXPECT_EQ(wait_for_voters(3).cluster_id, initial.cluster_id);
  increment_version(2);
}

TEST_F(ManagedStoreTest, RemovedVoterAndRestartedVoterHaveNoQuorum) {
  start_cluster(3, 3);
  signal_node(2, SIGSTOP);
  announce_members();
  wait_for_redundancy(0);
  increment_version(0);
  signal_node(0, SIGKILL);
  start_node(0);
  send_request(0, json::object());
  signal_node(1, SIGSTOP);
  signal_node(2, SIGCONT);
  for (const unsigned node : running_nodes_) {
    EXPECT_TRUE(send_request(node, json::object()).contains("error"));
  }
  signal_node(1, SIGCONT);
  for (const unsigned node : running_nodes_) increment_version(node);
}

TEST_F(ManagedStoreTest, OneOfTwoHostsCannotSwapAlone) {
  start_cluster(2, 2);
  signal_node(1, SIGSTOP);
  EXPECT_TRUE(send_request(0, {{"version", version_}, {"value", "alone"}}).contains("error"));
  signal_node(0, SIGKILL);
  start_node(0);
  expect_no_cluster(0);

  signal_node(1, SIGCONT);
  // The failed swap may take effect now.
  EXPECT_THAT(read_register(0)["version"].get<uint64_t>(), testing::AnyOf(version_, version_ + 1));
}

TEST_F(ManagedStoreTest, OtherNodeOfHostRestoresMemberOfPair) {
  start_cluster(2, 2, 2);
  // signal_node() would wait until the ports are free.
  ASSERT_EQ(::kill(-processes_.at(0)->get_process_id(), SIGKILL), 0);
  processes_.at(0)->wait_for_exit();
  increment_version(3);
  start_node(0);
  increment_version(0);
}

TEST_F(ManagedStoreTest, LostPairIsNotStartedEmpty) {
  start_cluster(2, 2, 2);
  for (const unsigned node : {0, 1, 2, 3}) signal_node(node, SIGSTOP);
  for (const unsigned node : {0, 2}) {
    signal_node(node, SIGKILL);
    start_node(node);
  }
  for (const unsigned node : {1, 3}) signal_node(node, SIGCONT);
  EXPECT_TRUE(send_request(0, json::object()).contains("error"));
  EXPECT_TRUE(send_request(1, json::object()).contains("error"));
}

TEST_F(ManagedStoreTest, StartsWithoutFirstHostAndAddsItLater) {
  define_nodes(3);
  start_node(1);
  start_node(2);
  increment_version(2);
  start_node(0);
  wait_for_voters(3);
  increment_version(0);
}

TEST_F(ManagedStoreTest, PairSurvivesRestartOfProposerDuringBootstrap) {
  define_nodes(2);
  for (const unsigned node : {0, 1}) start_node(node);
  wait_until([&] { return !is_empty(directory_.get_scratch_path()); }, "the first member starts");
  signal_node(0, SIGKILL);
  start_node(0);
  for (const unsigned node : running_nodes_) increment_version(node);
}

TEST_F(ManagedStoreTest, SurvivesRestartOfProposerDuringBootstrap) {
  define_nodes(3);
  for (const unsigned node : {0, 1, 2}) start_node(node);
  wait_until([&] { return !is_empty(directory_.get_scratch_path()); }, "the first member starts");
  signal_node(0, SIGKILL);
  start_node(0);
  wait_for_voters(3);
  for (const unsigned node : running_nodes_) increment_version(node);
}

TEST_F(ManagedStoreTest, KilledNodesLeaveNoProcessOrFile) {
  start_cluster(3, 3);
  EXPECT_FALSE(is_empty(directory_.get_scratch_path()));
  // Node 0 alone, without its process group.
  ASSERT_EQ(::kill(processes_.at(0)->get_process_id(), SIGKILL), 0);
  signal_node(1, SIGKILL);
  signal_node(2, SIGKILL);
  wait_until([&] { return directory_.find_processes().empty(); }, "all processes have ended");
  EXPECT_TRUE(is_empty(directory_.get_scratch_path()));
}

TEST_F(ManagedStoreTest, RefusesClientsWithoutJobCredentials) {
  start_cluster(3, 3);
  const etcd::ClusterLayout& layout = observer_->get_layout();
  const std::string& host = layout.get_host(NodeId{0});
  const JobKey other_key = {1};
  const etcd::JobCertificates job_certificates(options_.key, host);
  const etcd::JobCertificates other_certificates(other_key, host);
  const EtcdCredentials valid = job_certificates.get_credentials();
  EtcdCredentials of_other_job = other_certificates.get_credentials();
  of_other_job.ca_file = valid.ca_file;

  for (const etcd::Port port : {etcd::Port::client, etcd::Port::peer}) {
    const auto get_http_status = [&](const char* scheme, const EtcdCredentials& credentials) {
      etcd::HttpPool pool(credentials, etcd::HttpProtocol::http1);
      pool.start_request(fmt::format("{}://{}:{}", scheme, host, layout.get_port(NodeId{0}, port)),
                         "/version", "{}", "");
      return pool.wait_for_result(std::chrono::steady_clock::now() + kDeadline).value().status;
    };
    EXPECT_NE(get_http_status("https", valid), 0);
    EXPECT_EQ(get_http_status("https", of_other_job), 0);
    EXPECT_EQ(get_http_status("https", {.ca_file = valid.ca_file}), 0);
    EXPECT_EQ(get_http_status("http", {}), 0);
  }

  signal_node(2, SIGKILL);
  options_.node = NodeId{2};
  const etcd::ClusterLayout other_layout(options_);
  etcd::ClusterState state(options_.node);
  etcd::Discovery discovery(other_layout, other_key, state);
  EXPECT_TRUE(discovery.exchange_statuses({NodeId{0}, NodeId{1}}).empty());
  EXPECT_TRUE(state.get_status().is_fresh());
}

TEST_F(ManagedStoreTest, MissingExecutableNamesAlternatives) {
  define_nodes(3);
  options_.executable = "absent-etcd";
  EXPECT_THAT([&] { start_managed_etcd(options_); },
              ThrowsMessage<std::exception>(testing::AllOf(HasSubstr("absent-etcd"),
                                                           HasSubstr("--membership-directory"),
                                                           HasSubstr("--etcd-endpoints"))));
}

TEST_F(ManagedStoreTest, OccupiedPortIsReportedAtStart) {
  define_nodes(3);
  const uint16_t port = observer_->get_layout().get_port(NodeId{0}, etcd::Port::peer);
  const FileDescriptor listener = open_listener({options_.addresses[0].host, port});
  EXPECT_THAT([&] { start_managed_etcd(options_); },
              ThrowsMessage<std::exception>(HasSubstr(std::to_string(port))));
}

// The script prints `version`, appends its arguments to its path plus ".arguments", and fails.
std::string create_failing_etcd(const TemporaryDirectory& directory, const std::string& version) {
  const std::filesystem::path path = directory.get_path() / ("etcd-" + version);
  write_file(
      path,
      fmt::format("#!/bin/sh\necho 'etcd Version: {}'\necho \"$@\" >>\"$0.arguments\"\nexit 1\n",
                  version));
  permissions(path, std::filesystem::perms::owner_all);
  return path;
}

TEST_F(ManagedStoreTest, UnsupportedReleaseIsRefusedAtStart) {
  define_nodes(3);
  for (const char* version : {"2.3.8", "3.3.27", "3.4.9", "3.8.0", "3.10.1", "4.0.0", "unknown"}) {
    options_.executable = create_failing_etcd(directory_, version);
    EXPECT_THAT([&] { start_managed_etcd(options_); },
                ThrowsMessage<std::exception>(
                    testing::AllOf(HasSubstr(version), HasSubstr("3.4.10 to 3.7"))));
  }
}

TEST_F(ManagedStoreTest, ExperimentalOptionIsUsedOnlyBeforeItsRenaming) {
  define_nodes(1);
  for (const auto& [version, prefix] :
       {std::pair{"3.5.30", "--experimental-"}, {"3.6.0", "--"}, {"3.7.5", "--"}}) {
    options_.executable = create_failing_etcd(directory_, version);
    const auto store = start_managed_etcd(options_);
    const std::string path = options_.executable + ".arguments";
    wait_until([&] { return read_file(path).find("--peer-key-file") != std::string::npos; },
               "etcd has started");
    EXPECT_THAT(read_file(path),
                HasSubstr(std::string(prefix) + "peer-skip-client-san-verification"));
  }
}

TEST_F(ManagedStoreTest, FailureOfEtcdIsReported) {
  define_nodes(1);
  options_.executable = create_failing_etcd(directory_, "3.5.0");
  const auto store = start_managed_etcd(options_);
  std::string message;
  wait_until(
      [&] {
        try {
          store->read_value();
        } catch (const StoreUnavailable& error) {
          message = error.what();
        }
        return message.find("etcd ended") != std::string::npos;
      },
      "the failure is reported");
  EXPECT_THAT(message, HasSubstr("status 1"));
}

TEST(ClusterLayoutTest, ListensOnLoopbackOnlyIfAllHostsAreLoopback) {
  ManagedEtcdOptions options{NodeId{1}, {{"127.0.0.1"}, {"127.0.0.2"}}, {}, 7000};
  EXPECT_EQ(etcd::ClusterLayout(options).get_listen_address(), "127.0.0.2");
  // Computing a layout opens no socket.
  options.addresses[0].host = "192.0.2.1";
  EXPECT_EQ(etcd::ClusterLayout(options).get_listen_address(), "0.0.0.0");
}

}  // namespace
}  // namespace tidemark::test
