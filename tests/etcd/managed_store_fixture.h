// Managed etcd on real processes. A node is a process group, as in a job.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <map>
#include <nlohmann/json.hpp>

#include "etcd/cluster_observer.h"
#include "etcd/loopback.h"
#include "support/process.h"

namespace tidemark::test {

class ManagedStoreTest : public testing::Test {
 protected:
  void TearDown() override {
    if (!HasFailure()) return;
    for (const auto& [node, process] : processes_) {
      std::cout << "node " << node << ":\n"
                << process->read_output() << process->read_error_output();
    }
  }

  void define_nodes(unsigned host_count, unsigned nodes_per_host = 1) {
    for (const std::string& host : get_loopback_hosts(host_count)) {
      options_.addresses.insert(options_.addresses.end(), nodes_per_host, {host});
    }
    options_.first_port =
        find_free_ports(options_.addresses[0].host, nodes_per_host * kManagedEtcdPortsPerNode);
    observer_.emplace(options_);
  }

  void start_node(unsigned node) {
    std::vector<std::string> command = {
        STORE_NODE, std::to_string(node), std::to_string(options_.first_port),
        std::to_string(options_.failure_timeout.count()), options_.executable};
    command.push_back(nlohmann::json(options_.domain_indices).dump());
    for (const NodeAddress& address : options_.addresses) command.push_back(address.host);
    processes_[node] = std::make_unique<Process>(directory_, command);
    running_nodes_.insert(node);
  }

  LeaderStatus start_cluster(unsigned host_count, size_t voter_count, unsigned nodes_per_host = 1) {
    define_nodes(host_count, nodes_per_host);
    for (unsigned node = 0; node < options_.addresses.size(); ++node) start_node(node);
    LeaderStatus leader = wait_for_voters(voter_count);
    // As in a job, every node learns of the cluster before anything fails.
    for (const unsigned node : running_nodes_) increment_version(node);
    announce_members();
    return leader;
  }

  void signal_node(unsigned node, int signal_number) {
    ASSERT_EQ(::kill(-processes_.at(node)->get_process_id(), signal_number), 0);
    if (signal_number == SIGCONT) {
      running_nodes_.insert(node);
    } else {
      running_nodes_.erase(node);
    }
    if (signal_number != SIGKILL) return;
    processes_.at(node)->wait_for_exit();
    wait_until([&] { return are_ports_free(node); }, "the ports of a killed node are free");
  }

  bool are_ports_free(unsigned node) try {
    for (const etcd::Port port : {etcd::Port::client, etcd::Port::peer}) {
      open_listener(
          {options_.addresses[node].host, observer_->get_layout().get_port(NodeId{node}, port)});
    }
    return true;
  } catch (const std::exception&) {
    return false;
  }

  nlohmann::json send_request(unsigned node, const nlohmann::json& request) {
    const auto get_path = [&](const char* name) {
      return directory_.get_path() / fmt::format("{}-{}", name, node);
    };
    write_file(get_path("draft"), request.dump());
    std::filesystem::rename(get_path("draft"), get_path("request"));
    processes_.at(node)->wait_for_condition([&] { return exists(get_path("response")); },
                                            "the node answers");
    nlohmann::json response = nlohmann::json::parse(read_file(get_path("response")));
    std::filesystem::remove(get_path("response"));
    return response;
  }

  nlohmann::json read_register(unsigned node) {
    nlohmann::json response;
    wait_until(
        [&] {
          response = send_request(node, nlohmann::json::object());
          return !response.contains("error");
        },
        fmt::format("node {} reads the register", node));
    return response;
  }

  // Checks that `node` sees all earlier swaps, and makes one more.
  void increment_version(unsigned node) {
    ASSERT_EQ(read_register(node)["version"], version_);
    const std::string value = fmt::format("value {}", version_ + 1);
    const nlohmann::json request = {{"version", version_}, {"value", value}};
    wait_until([&] { return !send_request(node, request).contains("error"); }, "a swap finishes");
    ++version_;
    ASSERT_EQ(read_register(node), (nlohmann::json{{"version", version_}, {"value", value}}));
  }

  void announce_members() {
    ++members_version_;
    for (const unsigned node : running_nodes_) {
      send_request(node, {{"members", running_nodes_}, {"version", members_version_}});
    }
  }

  // As a job does before it resumes.
  void wait_for_redundancy(unsigned node) {
    wait_until(
        [&] {
          return send_request(node, {{"redundancy", running_nodes_}})["is_restoring"] == false;
        },
        "the store is redundant");
  }

  LeaderStatus wait_for_voters(size_t voter_count) {
    return observer_->wait_for_cluster(running_nodes_, voter_count);
  }

  // Each failed read lasts 2 s. Three of them outlast the bootstrap's wait for a silent host.
  void expect_no_cluster(unsigned node) {
    for (int attempt = 0; attempt < 3; ++attempt) {
      EXPECT_TRUE(send_request(node, nlohmann::json::object()).contains("error"));
    }
    EXPECT_TRUE(are_ports_free(node));
  }

  TemporaryDirectory directory_;
  ManagedEtcdOptions options_;
  std::optional<ClusterObserver> observer_;
  std::map<unsigned, std::unique_ptr<Process>> processes_;
  std::set<unsigned> running_nodes_;
  uint64_t version_ = 0;
  uint64_t members_version_ = 0;
};

}  // namespace tidemark::test
