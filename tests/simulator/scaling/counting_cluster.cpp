#include "simulator/scaling/counting_cluster.h"

#include "common/serialization.h"
#include "membership/detection/node_view.h"
#include "membership/planning/record_delta.h"
#include "protocol/engine/node_protocol.h"
#include "protocol/types/member_tree.h"
#include "simulator/scenario.h"

namespace tidemark::simulator {

using membership::JobRecord;

class CountingCluster::Node final : private NodeHost {
 public:
  Node(CountingCluster& cluster, NodeId self)
      : cluster_(cluster), self_(self), store_(cluster.loop_), protocol_(self, {}, *this, store_) {}

  void enter_configuration(std::shared_ptr<const Configuration> configuration) {
    protocol_.handle_configuration(std::move(configuration));
    protocol_.flush_messages();
  }

  std::map<Rank, ScriptedWorker> workers;
  NodeTraffic traffic;

 private:
  void send_message(NodeId destination, Envelope envelope, bool /*is_bulk*/) override {
    cluster_.count_message(self_, destination, encode_value(envelope).size());
    cluster_.loop_.schedule_event(1, [this, destination, envelope = std::move(envelope)]() mutable {
      NodeProtocol& receiver = cluster_.nodes_[to_index(destination)]->protocol_;
      receiver.handle_message(self_, std::move(envelope));
      receiver.flush_messages();
    });
  }

  void start_worker(Rank rank, const WorkerStart& /*start*/) override {
    workers.try_emplace(rank, cluster_.loop_, store_, cluster_.region_size_,
                        [this, rank](WorkerRequest request) {
                          cluster_.loop_.schedule_event(0, [=, this] {
                            protocol_.handle_request(rank, request);
                            protocol_.flush_messages();
                          });
                        });
  }

  void kill_worker(Rank rank) override { workers.erase(rank); }

  void send_reply(Rank rank, WorkerReply reply) override {
    cluster_.loop_.schedule_event(0, [=, this] { workers.at(rank).receive_reply(reply); });
  }

  void report_copies_complete(Epoch /*epoch*/, bool /*can_move_ranks*/) override {
    cluster_.install_configuration(
        plan_completed_copies(cluster_.layout_, cluster_.record_->configuration, false));
  }

  void end_job(int /*exit_status*/, const std::string& reason) override {
    cluster_.loop_.report_violation("job end", reason);
  }

  CountingCluster& cluster_;
  NodeId self_;
  MemoryPageStore store_;
  NodeProtocol protocol_;
};

CountingCluster::CountingCluster(uint32_t node_count, uint32_t worker_count, uint64_t region_size)
    : layout_(create_layout(node_count, worker_count, 2)), region_size_(region_size) {
  std::vector<Member> members;
  for (uint32_t index = 0; index < node_count; ++index) {
    members.push_back({NodeId{index}, 1});
    nodes_.push_back(std::make_unique<Node>(*this, NodeId{index}));
  }
  install_configuration(plan_initial_configuration(layout_, std::move(members)));
  run_until_idle();
}

CountingCluster::~CountingCluster() = default;

void CountingCluster::run_step(const StepGenerator& generate_step) {
  for (const Member& member : record_->configuration.members) {
    for (auto& [rank, worker] : nodes_[to_index(member.node)]->workers) {
      worker.start_operations(generate_step(rank));
    }
  }
  run_until_idle();
}

void CountingCluster::fail_node(NodeId node) {
  nodes_.at(to_index(node)).reset();
  install_configuration(
      plan_change(layout_, record_->configuration, {.evicted_nodes = {node}}).value());
  run_until_idle();
}

std::vector<NodeTraffic> CountingCluster::take_traffic() {
  std::vector<NodeTraffic> traffic;
  for (const Member& member : record_->configuration.members) {
    traffic.push_back(std::exchange(nodes_[to_index(member.node)]->traffic, {}));
  }
  return traffic;
}

void CountingCluster::count_message(NodeId source, NodeId destination, size_t size) {
  for (const auto& [node, peer] : {std::pair(source, destination), {destination, source}}) {
    NodeTraffic& traffic = nodes_[to_index(node)]->traffic;
    ++traffic.message_count;
    traffic.byte_count += size;
    traffic.peers.insert(peer);
  }
}

void CountingCluster::install_configuration(Configuration configuration) {
  const uint64_t version = to_index(configuration.epoch);
  auto record = std::make_shared<const JobRecord>(
      JobRecord{.version = version, .configuration = std::move(configuration)});
  const size_t update_size = record_ ? encode_value(create_record_delta(*record_, *record)).size()
                                     : encode_value(*record).size();
  record_ = record;
  const NodeId root = MemberTree(record->configuration).get_node(0);
  loop_.schedule_event(0, [=, this] { deliver_record(root, record, update_size); });
}

void CountingCluster::deliver_record(NodeId node, const std::shared_ptr<const JobRecord>& record,
                                     size_t update_size) {
  const MemberTree tree(record->configuration);
  for (const NodeId child : tree.get_children(node, membership::kTreeFanOut)) {
    count_message(node, child, update_size);
    loop_.schedule_event(1, [=, this] { deliver_record(child, record, update_size); });
  }
  nodes_[to_index(node)]->enter_configuration({record, &record->configuration});
}

void CountingCluster::run_until_idle() {
  while (loop_.run_next_event()) {
  }
  uint32_t idle_count = 0;
  for (const Member& member : record_->configuration.members) {
    for (const auto& [rank, worker] : nodes_[to_index(member.node)]->workers) {
      idle_count += worker.is_idle() ? 1 : 0;
    }
  }
  if (idle_count != layout_.worker_count) {
    loop_.report_violation("progress", fmt::format("{} of {} workers have finished their step",
                                                   idle_count, layout_.worker_count));
  }
  if (!loop_.get_violation().empty()) throw std::logic_error(loop_.get_violation());
}

}  // namespace tidemark::simulator
