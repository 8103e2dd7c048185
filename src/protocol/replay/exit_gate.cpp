#include "protocol/replay/exit_gate.h"

namespace tidemark {
namespace {

// The last outputs of the node's ranks wait for the batches in flight, so each rank has only one.
constexpr size_t kMessagesPerBatch = 4;

}  // namespace

void ExitGate::start_epoch() {
  if (!is_enabled()) return;
  const ReplicaSet& replicas = log_.get_replicas();
  for (const Rank rank : replicas.get_local_ranks()) {
    if (replicas.get_record(rank).state != RankState::alive) finished_ranks_.insert(rank);
  }
  report_if_finished();
}

void ExitGate::add_finished_rank(Rank rank) {
  if (!is_enabled() || !finished_ranks_.insert(rank).second) return;
  if (!log_.get_replicas().get_replica(to_shard(rank)).get_header().unsent_pages.empty()) {
    sending_ranks_.insert(rank);
    send_next_pages(rank);
  }
  report_if_finished();
}

void ExitGate::send_next_pages(Rank rank) {
  const ShardId shard = to_shard(rank);
  const auto& unsent_pages = log_.get_replicas().get_replica(shard).get_header().unsent_pages;
  if (unsent_pages.empty()) {
    sending_ranks_.erase(rank);
    return on_change_(rank);
  }
  const size_t max_size = kMessagesPerBatch * node_.options.get_batch_size();
  for (size_t size = 0; size < max_size && !unsent_pages.empty();) {
    const auto [block, pages] = *unsent_pages.begin();
    size += count_pages(pages) * kPageSize;
    log_.resend_pages(shard, {block, pages});
  }
  log_.await_replication({shard}, [this, rank] { send_next_pages(rank); });
}

void ExitGate::report_if_finished() {
  if (finished_ranks_.size() < log_.get_replicas().get_local_ranks().size() ||
      finished_child_count_ < node_.tree.get_children().size()) {
    return;
  }
  if (const auto parent = node_.tree.get_parent())
    return node_.send_message(*parent, SubtreeFinished{});
  node_.send_message(node_.self, JobFinished{});
}

void ExitGate::handle_message(NodeId /*source*/, const SubtreeFinished& /*report*/) {
  ++finished_child_count_;
  report_if_finished();
}

void ExitGate::handle_message(NodeId /*source*/, const JobFinished& result) {
  has_job_finished_ = true;
  node_.send_to_children(result);
  for (const Rank rank : sending_ranks_) on_change_(rank);
}

}  // namespace tidemark
