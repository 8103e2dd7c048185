#include "membership/cluster.h"

#include <gmock/gmock.h>

#include <deque>

#include "common/serialization.h"

namespace tidemark::membership {
namespace {

constexpr Duration kCopyTime = 200ms;
// TCP's slow start sends kSpeedProbeSize bytes in five flights, which takes nine one-way delays.
constexpr int kSlowStartDelayCount = 9;

void verify_successor(const Configuration& previous, const Configuration& next,
                      bool is_withdrawal) {
  ASSERT_EQ(next.epoch, get_next(previous.epoch));
  ASSERT_NE(previous.state, JobState::ended);
  std::set<NodeId> changed_nodes;
  for (const Member& member : previous.members) {
    if (!next.has_member(member)) changed_nodes.insert(member.node);
  }
  // A node that withdraws leaves completed copies behind.
  if (is_withdrawal && !next.has_joining_replicas()) {
    for (size_t shard = 0; shard < next.shards.size(); ++shard) {
      for (const Replica& replica : next.shards[shard].replicas) {
        EXPECT_THAT(previous.shards[shard].replicas,
                    testing::Contains(testing::Field(&Replica::node, replica.node)));
      }
    }
    return;
  }
  EXPECT_EQ(find_confined_shard(previous, changed_nodes), std::nullopt);
  if (previous.state != JobState::active || previous.is_degraded) return;
  // An epoch that acknowledges commits is never succeeded by one with a single copy of a shard.
  for (size_t shard = 0; shard < next.shards.size(); ++shard) {
    const auto count_copies = [&](const Configuration& configuration) {
      return std::ranges::count(configuration.shards[shard].replicas, true, &Replica::is_in_sync);
    };
    EXPECT_GE(count_copies(next), std::min<ptrdiff_t>(count_copies(previous), 2));
  }
}

}  // namespace

// One incarnation. Events that outlive it hold a weak pointer.
class Cluster::Node final : public MachineHost, public std::enable_shared_from_this<Node> {
 public:
  Node(Cluster& cluster, const MembershipOptions& options)
      : cluster_(cluster),
        self_(options.self),
        index_(to_index(options.self.node)),
        eviction_count_(options.eviction_count),
        machine_(options, *this),
        tick_time_(cluster.now_) {}

  MembershipMachine& get_machine() { return machine_; }
  const Member& get_member() const { return self_; }
  // Whether a worker of `rank` would run on this node if the node resumed now.
  bool can_run_rank(uint32_t rank) const {
    return configuration_ && configuration_->get_primary(ShardId{rank}) == self_.node &&
           !machine_.is_finished() && machine_.get_remaining_lease() > cluster_.now_ - tick_time_;
  }
  void suspend_until(Duration time, bool is_pause) {
    const Duration length = time - std::max(resume_time_, cluster_.now_);
    if (is_pause && length > 0s) unreported_pause_ += length;
    resume_time_ = std::max(resume_time_, time);
  }

  // Runs `action` on this node, after `delay` and once the node is not paused.
  void schedule_action(Duration delay, std::function<void(Node&)> action) {
    cluster_.schedule_event(delay, [weak = weak_from_this(), action = std::move(action)] {
      const std::shared_ptr<Node> node = weak.lock();
      if (!node) return;
      const Duration pause = node->resume_time_ - node->cluster_.now_;
      if (pause > 0s) return node->schedule_action(pause, action);
      action(*node);
    });
  }

  void run_tick() {
    const auto required = cluster_.required_links_.equal_range(index_);
    for (auto link = required.first; link != required.second; ++link) {
      const auto peer = find_member(link->second);
      if (peer && outboxes_[*peer].messages.empty()) queue_message(*peer, std::nullopt);
    }
    std::vector<LinkStall> stalls;
    for (auto& [peer, outbox] : outboxes_) {
      flush_outbox(peer, outbox);
      if (outbox.messages.empty()) continue;
      stalls.push_back({peer, cluster_.now_ - outbox.stall_time, is_exit_suspected(peer),
                        is_refused(to_index(peer.node)), is_filtered(peer), is_connected(peer),
                        is_exit_suspected(peer) && has_received_fin(to_index(peer.node)),
                        is_exit_suspected(peer) && has_process_exited(peer)});
    }
    for (const auto& [link, time] : cluster_.congestion_times_) {
      const auto peer = find_member(link.second);
      if (link.first == index_ && peer)
        stalls.push_back({.peer = *peer, .duration = cluster_.now_ - time, .is_connected = true});
    }
    const double rate = cluster_.backlog_rates_[index_];
    sent_bytes_ += static_cast<uint64_t>(rate * to_seconds(cluster_.now_ - tick_time_));
    machine_.set_link_use({rate != 0, sent_bytes_});
    machine_.handle_tick(cluster_.now_ - std::exchange(tick_time_, cluster_.now_), stalls);
    if (unreported_pause_ > 0s) machine_.handle_pause(std::exchange(unreported_pause_, 0s));
    schedule_action(machine_.get_tick_interval() + cluster_.draw_duration(0s, 1ms),
                    &Node::run_tick);
  }

  void send_message(Member destination, Message message) override {
    if (std::holds_alternative<RecordUpdate>(message.body)) ++get_history().whole_record_count;
    ++get_history().message_count;
    if (!retired_peers_.contains(destination)) queue_message(destination, encode_value(message));
  }

  void send_bulk_message(Member destination, Message message) override {
    send_datagram(destination.node, std::move(message));
  }

  void send_datagram(NodeId destination, Message message) override {
    ++get_history().message_count;
    const uint32_t index = to_index(destination);
    Duration contact_delay = cluster_.use_link(index_, index);
    const auto* probe = std::get_if<SpeedProbe>(&message.body);
    const bool is_large = probe != nullptr && !probe->padding.empty();
    for (const uint32_t end : {index_, index}) {
      contact_delay += cluster_.latencies_[end] * (is_large ? kSlowStartDelayCount : 1);
      const double limit = cluster_.link_limits_[end];
      if (limit != 0 && is_large)
        contact_delay += std::chrono::round<Duration>(kSpeedProbeSize / limit * 1s);
    }
    if (cluster_.small_packet_links_.contains({index_, index}) &&
        encode_value(message).size() > 1500)
      cluster_.block_link(index_, index);
    const auto max_size = cluster_.max_datagram_sizes_.find(index);
    if (max_size != cluster_.max_datagram_sizes_.end() &&
        encode_value(message).size() > max_size->second)
      return;
    if (cluster_.nodes_.at(index) && !cluster_.blocked_links_.contains({index_, index}) &&
        !cluster_.datagramless_links_.contains(std::minmax(index_, index))) {
      transmit_message(*cluster_.nodes_[index], encode_value(message),
                       contact_delay + cluster_.draw_duration(100us, 3ms));
    }
  }

  void resign_store_leadership() override { ++get_history().resignation_count; }

  // Datagrams need no connection in this model.
  void redial_node(NodeId /*node*/) override {}

  void retire_peer(Member peer) override {
    retired_peers_.insert(peer);
    outboxes_.erase(peer);
  }

  void open_idle_connection(Member peer) override {
    if (!is_blocked(to_index(peer.node))) idle_connection_peers_.insert(peer);
  }

  void read_record() override { swap_record(nullptr); }
  void swap_record(std::shared_ptr<const JobRecord> record) override {
    ++cluster_.store_call_count_;
    schedule_store_call(cluster_, weak_from_this(), record);
  }
  void set_store_members(uint64_t /*version*/, std::vector<NodeId> members) override {
    store_members_ = members;
  }
  bool is_store_restoring(const std::vector<Member>& /*members*/) override {
    return cluster_.store_state_ == StoreState::restoring;
  }

  void deliver_configuration(std::shared_ptr<const Configuration> configuration) override {
    EXPECT_TRUE(configuration->has_member(self_));
    EXPECT_EQ(store_members_.size(), configuration->members.size());
    const auto installed = std::find_if(cluster_.records_.rbegin(), cluster_.records_.rend(),
                                        [&](const InstalledRecord& entry) {
                                          return entry.record->configuration == *configuration;
                                        });
    ASSERT_TRUE(installed != cluster_.records_.rend());
    EXPECT_TRUE(!configuration_ || configuration_->epoch < configuration->epoch);
    get_history().configuration = configuration_ = configuration;
    cluster_.verify_fencing(*installed->record);
    cluster_.verify_fencing(*cluster_.records_.back().record);
    if (cluster_.options_.is_restartable && configuration->get_primary(ShardId{0}) == self_.node) {
      schedule_action(10ms, [](Node& node) { node.machine_.report_worker_mode(true); });
    }
    if (!refused_shards_.empty() && !has_missing_copies(cluster_.options_.layout, *configuration))
      refused_shards_.clear();
    is_refusing_ = cluster_.refuses_copies(*configuration, self_.node,
                                           configuration->shards == refused_shards_);
    if (is_refusing_) {
      refused_shards_ = configuration->shards;
      schedule_action(1ms, [epoch = configuration->epoch](Node& node) {
        node.machine_.refuse_copies(epoch, "the node lacks the memory");
      });
    }
    if (configuration->is_transitional() &&
        configuration->get_primary(configuration->get_metadata_shard()) == self_.node) {
      schedule_copy_completion(configuration->epoch);
    }
  }

  void deliver_eviction(NetworkFault network_fault) override {
    ++get_history().eviction_count;
    schedule_action(1ms, [network_fault](Node& node) {
      node.cluster_.kill_node(node.index_);
      if (node.cluster_.options_.rejoins) {
        node.cluster_.start_incarnation(node.index_, node.eviction_count_ + 1, network_fault);
      }
    });
  }

  void deliver_result(const JobResult& result) override {
    get_history().result = result;
    get_history().remaining_lease_at_result = machine_.get_remaining_lease();
    get_history().is_end_final = machine_.is_end_final();
    schedule_action(0s, [](Node& node) { node.cluster_.kill_node(node.index_); });
  }

  void log_warning(const std::string& text) override { cluster_.warnings_.push_back(text); }

 private:
  struct Outbox {
    // Nothing stands for a message of the protocol.
    std::deque<std::optional<Bytes>> messages;
    Duration stall_time{};
  };

  NodeHistory& get_history() { return cluster_.histories_[index_]; }

  std::optional<Member> find_member(uint32_t index) const {
    if (!configuration_) return std::nullopt;
    for (const Member& member : configuration_->members) {
      if (member.node == NodeId{index}) return member;
    }
    return std::nullopt;
  }

  bool is_blocked(uint32_t index) const {
    return cluster_.blocked_links_.contains({index_, index}) ||
           cluster_.blocked_links_.contains({index, index_});
  }

  // Requires that the node is an exit suspect.
  bool has_received_fin(uint32_t index) const {
    return !is_blocked(index) || cluster_.closed_links_.contains(std::minmax(index_, index));
  }

  Node* find_node(const Member& peer) const {
    Node* node = cluster_.nodes_.at(to_index(peer.node)).get();
    return node != nullptr && node->self_ == peer ? node : nullptr;
  }

  bool is_exit_suspected(const Member& peer) const {
    const uint32_t index = to_index(peer.node);
    const auto blocked = cluster_.blocked_links_.find({index_, index});
    const bool has_had_contact = contacts_.contains(peer);
    if (blocked != cluster_.blocked_links_.end()) return blocked->second && has_had_contact;
    if (is_blocked(index) || cluster_.is_destroyed_[index] || find_node(peer)) return false;
    return has_had_contact || cluster_.nodes_[index];
  }

  // All nodes share a kernel, as with several loopback addresses.
  bool has_process_exited(const Member& peer) const {
    return contacts_.contains(peer) && find_node(peer) == nullptr;
  }

  bool is_connected(const Member& peer) const {
    const uint32_t index = to_index(peer.node);
    return contacts_.contains(peer) &&
           cluster_.contacts_.at(std::minmax(index_, index)).ready_time <= cluster_.now_;
  }

  bool is_filtered(const Member& peer) const {
    return is_refused(to_index(peer.node)) && find_node(peer) &&
           idle_connection_peers_.contains(peer) && !has_received_fin(to_index(peer.node));
  }

  bool is_refused(uint32_t index) const {
    const auto blocked = cluster_.blocked_links_.find({index_, index});
    if (blocked != cluster_.blocked_links_.end()) return blocked->second;
    return !is_blocked(index) && !cluster_.is_destroyed_[index] && !cluster_.nodes_[index];
  }

  void queue_message(const Member& peer, std::optional<Bytes> message) {
    Outbox& outbox = outboxes_[peer];
    if (outbox.messages.empty()) outbox.stall_time = cluster_.now_;
    outbox.messages.push_back(std::move(message));
    EXPECT_LT(outbox.messages.size(), 100);
    flush_outbox(peer, outbox);
  }

  // A paused peer does not acknowledge.
  void flush_outbox(const Member& peer, Outbox& outbox) {
    Node* node = find_node(peer);
    if (outbox.messages.empty() || cluster_.use_link(index_, to_index(peer.node)) > 0s ||
        node == nullptr || is_blocked(node->index_) || node->resume_time_ > cluster_.now_) {
      return;
    }
    for (const std::optional<Bytes>& message : outbox.messages) {
      if (message && !node->retired_peers_.contains(self_)) transmit_message(*node, *message, 1ms);
    }
    outbox.messages.clear();
    contacts_.insert(peer);
  }

  void transmit_message(Node& destination, const Bytes& bytes, Duration delay) {
    contacts_.insert(destination.self_);
    destination.schedule_action(delay, [source = self_, bytes](Node& node) {
      ++node.get_history().message_count;
      node.contacts_.insert(source);
      node.machine_.handle_message(source, decode_value<Message>(bytes).value());
    });
  }

  // A swap can take effect after its author has died.
  static void schedule_store_call(Cluster& cluster, const std::weak_ptr<Node>& weak,
                                  const std::shared_ptr<const JobRecord>& proposal) {
    cluster.schedule_event(cluster.draw_duration(1ms, 8ms), [&cluster, weak, proposal] {
      if (cluster.store_state_ == StoreState::hung ||
          (proposal && cluster.store_state_ == StoreState::delaying_swaps)) {
        return schedule_store_call(cluster, weak, proposal);
      }
      const std::shared_ptr<Node> caller = weak.lock();
      const StoreResult result = caller && cluster.storeless_nodes_.contains(caller->index_)
                                     ? StoreResult{.error = "no route"}
                                     : cluster.execute_store_call(proposal);
      if (!caller) return;
      caller->schedule_action(1ms,
                              [result](Node& node) { node.machine_.handle_store_result(result); });
    });
  }

  // Copies need every member.
  void schedule_copy_completion(Epoch epoch) {
    schedule_action(kCopyTime, [epoch](Node& node) {
      const Configuration& configuration = *node.configuration_;
      if (configuration.epoch != epoch) return;
      if (!configuration.moving_ranks.empty() && !node.cluster_.options_.are_moves_completed)
        return;
      for (const Member& member : configuration.members) {
        const Node* peer = node.find_node(member);
        if (peer == nullptr || !peer->configuration_ || peer->configuration_->epoch != epoch) {
          return node.schedule_copy_completion(epoch);
        }
        if (peer->is_refusing_) return;
      }
      const ClusterOptions& options = node.cluster_.options_;
      node.machine_.report_copies_complete(
          epoch, options.is_restartable && options.move_obstacle.empty(), options.move_obstacle);
    });
  }

  Cluster& cluster_;
  Member self_;
  uint32_t index_;
  unsigned eviction_count_;
  std::set<Member> idle_connection_peers_;
  MembershipMachine machine_;
  Duration tick_time_;
  uint64_t sent_bytes_ = 0;
  Duration resume_time_{};
  Duration unreported_pause_{};
  std::shared_ptr<const Configuration> configuration_;
  bool is_refusing_ = false;
  std::vector<ShardPlacement> refused_shards_;
  std::vector<NodeId> store_members_;
  std::map<Member, Outbox> outboxes_;
  std::set<Member> contacts_;
  std::set<Member> retired_peers_;
};

Cluster::Cluster(ClusterOptions options)
    : options_(std::move(options)),
      random_(options_.seed),
      nodes_(options_.layout.host_indices.size()),
      histories_(nodes_.size()),
      is_destroyed_(nodes_.size()) {}

Cluster::~Cluster() = default;

void Cluster::schedule_event(Duration delay, std::function<void()> action) {
  events_.emplace(now_ + delay, std::move(action));
}

Duration Cluster::draw_duration(Duration min, Duration max) {
  return min + Duration(random_() % (max - min).count());
}

StoreResult Cluster::execute_store_call(const std::shared_ptr<const JobRecord>& proposal) {
  const bool is_failing = store_state_ == StoreState::failing;
  StoreResult result;
  if (!proposal && !records_.empty()) {
    // Some reads return the previous value of the job.
    const bool is_stale = records_.back().record->configuration.epoch > Epoch{1} &&
                          get_configuration().state != JobState::ended && random_() % 8 == 0;
    result.record = records_[records_.size() - (is_stale ? 2 : 1)].record;
  } else if (proposal && proposal->version == records_.size() + 1 &&
             (!is_failing || random_() % 16 == 0)) {
    if (proposal->configuration.epoch != Epoch{1}) {
      verify_successor(get_configuration(), proposal->configuration,
                       records_.back().record->withdrawing &&
                           proposal->configuration.reason.starts_with("all shard copies"));
    } else if (!records_.empty()) {
      std::set<NodeId> exited_nodes;
      for (const Member& member : get_configuration().members) {
        const std::shared_ptr<Node>& node = nodes_.at(to_index(member.node));
        if (!node || node->get_member() != member) exited_nodes.insert(member.node);
      }
      EXPECT_TRUE(get_configuration().state == JobState::ended ||
                  find_confined_shard(get_configuration(), exited_nodes));
    }
    EXPECT_LE(encode_value(*proposal).size(), compute_max_record_size(proposal->shape));
    records_.push_back({now_, proposal});
    result.record = proposal;
    verify_fencing(*proposal);
  }
  return is_failing ? StoreResult{.error = "connection reset"} : result;
}

void Cluster::start_incarnation(uint32_t index, unsigned eviction_count,
                                NetworkFault network_fault) {
  is_destroyed_.at(index) = false;
  histories_[index].configuration.reset();
  histories_[index].result.reset();
  nodes_[index] =
      std::make_shared<Node>(*this, MembershipOptions{.self = {NodeId{index}, random_() | 1},
                                                      .layout = options_.layout,
                                                      .failure_timeout = options_.failure_timeout,
                                                      .start_timeout = options_.start_timeout,
                                                      .eviction_count = eviction_count,
                                                      .network_fault = network_fault,
                                                      .is_resuming = options_.is_resuming});
  nodes_[index]->schedule_action(draw_duration(0s, 5ms), &Node::run_tick);
}

void Cluster::start_node(uint32_t index) { start_incarnation(index, 0); }

void Cluster::start_job() {
  for (uint32_t index = 0; index < nodes_.size(); ++index) start_node(index);
  ASSERT_TRUE(run_until([&] { return is_settled(); }, 100ms));
  run_for(draw_duration(200ms, 400ms));
}

void Cluster::kill_node(uint32_t index) { nodes_.at(index).reset(); }

void Cluster::destroy_node(uint32_t index) {
  kill_node(index);
  is_destroyed_[index] = true;
}

void Cluster::pause_node(uint32_t index, Duration duration) {
  if (is_running(index)) nodes_[index]->suspend_until(now_ + duration, true);
}

void Cluster::starve_node(uint32_t index, Duration duration) {
  if (is_running(index)) nodes_[index]->suspend_until(now_ + duration, false);
}

Duration Cluster::use_link(uint32_t source, uint32_t destination) {
  Contact& contact = contacts_[std::minmax(source, destination)];
  if (now_ - std::exchange(contact.last_time, now_) > 30s && options_.max_contact_delay > 0s) {
    contact.ready_time = now_ + draw_duration(0s, options_.max_contact_delay);
  }
  return std::max(contact.ready_time - now_, Duration{});
}

size_t Cluster::count_peers(uint32_t index) const {
  return std::count_if(contacts_.begin(), contacts_.end(), [&](const auto& entry) {
    return entry.first.first == index || entry.first.second == index;
  });
}

void Cluster::block_link(uint32_t source, uint32_t destination, bool is_rejecting) {
  blocked_links_[{source, destination}] = is_rejecting;
}

void Cluster::isolate_nodes(const std::set<uint32_t>& indices, bool is_rejecting) {
  for (const uint32_t inside : indices) {
    for (uint32_t outside = 0; outside < nodes_.size(); ++outside) {
      if (indices.contains(outside)) continue;
      block_link(inside, outside, is_rejecting);
      block_link(outside, inside, is_rejecting);
    }
  }
}

void Cluster::close_link(uint32_t first, uint32_t second) {
  block_link(first, second, /*is_rejecting=*/true);
  block_link(second, first, /*is_rejecting=*/true);
  closed_links_.insert(std::minmax(first, second));
}

void Cluster::heal_links() {
  blocked_links_.clear();
  closed_links_.clear();
}

void Cluster::require_link(uint32_t source, uint32_t destination) {
  required_links_.emplace(source, destination);
}

void Cluster::set_congestion(uint32_t source, uint32_t destination, bool is_congested) {
  congestion_times_.erase({source, destination});
  if (is_congested) congestion_times_[{source, destination}] = now_;
}

void Cluster::disconnect_store(uint32_t index) { storeless_nodes_.insert(index); }

void Cluster::run_for(Duration duration) {
  const Duration end_time = now_ + duration;
  while (!events_.empty() && events_.begin()->first <= end_time) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end_time;
}

bool Cluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Duration deadline = now_ + timeout; now_ < deadline && !condition();) run_for(5ms);
  return condition();
}

bool Cluster::is_running(uint32_t index) const { return nodes_.at(index) != nullptr; }

bool Cluster::has_lease(uint32_t index) const {
  for (uint32_t rank = 0; is_running(index) && rank < options_.layout.worker_count; ++rank) {
    if (nodes_[index]->can_run_rank(rank)) return true;
  }
  return false;
}

bool Cluster::refuses_copies(const Configuration& configuration, NodeId node,
                             bool has_refused_placement) const {
  if (!options_.small_nodes.contains(to_index(node))) return false;
  const uint64_t shard_count =
      count_loads(options_.layout, configuration)[to_index(node)].shard_count;
  return (options_.small_node_shard_count == 0 || shard_count > options_.small_node_shard_count) &&
         can_refuse_copies(options_.layout, configuration, node,
                           options_.have_small_nodes_low_limits, has_refused_placement);
}

void Cluster::verify_fencing(const JobRecord& record) const {
  if (!options_.is_restartable) return;
  const Configuration& configuration = record.configuration;
  // A rank that has withdrawn starts again only after a recovery, which needs every member. A
  // member may have taken part in it and entered a later epoch since.
  const bool has_recovered = std::ranges::all_of(configuration.members, [&](const Member& member) {
    const auto& adopted = histories_[to_index(member.node)].configuration;
    return adopted && adopted->epoch >= configuration.epoch;
  });
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    const NodeId node{index};
    if (std::ranges::count(configuration.members, node, &Member::node) != 0) continue;
    // A node that has joined a later epoch has a new lease.
    const auto& adopted = histories_[index].configuration;
    if (&record != records_.back().record.get() && adopted && adopted->epoch > configuration.epoch)
      continue;
    if (record.has_withdrawn(node) && !has_recovered) continue;
    EXPECT_FALSE(has_lease(index)) << "node " << index << ": " << configuration.reason;
  }
}

MembershipMachine& Cluster::get_machine(uint32_t index) { return nodes_.at(index)->get_machine(); }

std::set<uint32_t> Cluster::get_absent_nodes() const {
  std::set<uint32_t> indices;
  for (uint32_t index = 0; index < nodes_.size(); ++index) indices.insert(index);
  for (const Member& member : get_configuration().members) indices.erase(to_index(member.node));
  return indices;
}

bool Cluster::is_settled() const {
  if (records_.empty() || get_configuration().state == JobState::ended) return false;
  const Configuration& newest = get_configuration();
  size_t running_count = 0;
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    if (!is_running(index)) continue;
    ++running_count;
    const auto& adopted = histories_[index].configuration;
    if (!adopted || adopted->epoch != newest.epoch ||
        !newest.has_member(nodes_[index]->get_member())) {
      return false;
    }
  }
  return running_count == newest.members.size() && !newest.is_transitional();
}

}  // namespace tidemark::membership
