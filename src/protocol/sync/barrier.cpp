#include "protocol/sync/barrier.h"

#include <fmt/format.h>

#include "protocol/sync/reduction_limit.h"

namespace tidemark {

void Barrier::add_arrival(Rank rank) {
  arrived_ranks_.insert(rank);
  arrive_if_complete();
}

void Barrier::add_exit(Rank rank) {
  exited_ranks_.insert(rank);
  add_arrival(rank);
}

Continuation Barrier::delay_departure() {
  ++departure_delay_count_;
  return [this] {
    if (--departure_delay_count_ != 0) return;
    listener_.handle_barrier_passed();
    arrive_if_complete();
  };
}

Continuation Barrier::delay_arrival() {
  ++arrival_delay_count_;
  return [this] { finish_arrival_delay(); };
}

void Barrier::finish_arrival_delay() {
  --arrival_delay_count_;
  arrive_if_complete();
}

void Barrier::add_contributions(const Contributions& contributions) {
  merge_within_memory_limit(total_.contributions, contributions, node_.barrier_count + 1, node_,
                            replicas_);
}

void Barrier::handle_message(NodeId /*source*/, const BarrierReductions& part) {
  add_contributions({part.reductions});
}

void Barrier::handle_message(NodeId /*source*/, const BarrierArrive& arrival) {
  total_.has_waiting_rank |= arrival.has_waiting_rank;
  total_.prevents_snapshot |= arrival.prevents_snapshot;
  total_.exited_rank = get_lower_rank(total_.exited_rank, arrival.exited_rank);
  add_contributions(arrival.contributions);
  for (BarrierParticipant* participant : participants_) participant->merge_arrival(total_, arrival);
  ++arrived_child_count_;
  arrive_if_complete();
}

void Barrier::arrive_if_complete() {
  if (arrival_delay_count_ != 0 || !can_depart() ||
      arrived_ranks_.size() < replicas_.get_local_ranks().size() ||
      arrived_child_count_ < node_.tree.get_children().size()) {
    return;
  }
  // The release ends this delay.
  arrival_delay_count_ = 1;
  arrived_child_count_ = 0;
  add_local_ranks(total_);
  for (BarrierParticipant* participant : participants_) participant->build_arrival(total_);

  const auto parent = node_.tree.get_parent();
  if (!parent) return complete_barrier();
  send_arrival(*parent);
}

void Barrier::send_arrival(NodeId parent) {
  size_t payload_size = total_.count_payload_bytes();
  const size_t batch_size = node_.options.get_batch_size();
  for (Reductions& rest = total_.contributions.reductions; rest.count_bytes() > batch_size;) {
    node_.send_message(parent, BarrierReductions{rest.take_part(batch_size)});
    // On the bulk lane, the arrival could overtake that message.
    payload_size = 0;
  }
  node_.send_message(parent, std::exchange(total_, {}), payload_size);
}

void Barrier::add_local_ranks(BarrierArrive& total) {
  for (const Rank rank : replicas_.get_local_ranks()) {
    const CommitRecord& record = replicas_.get_record(rank);
    const auto contributions = record.contributions.find(node_.barrier_count + 1);
    if (contributions != record.contributions.end()) add_contributions(contributions->second);
    const RankState state = exited_ranks_.contains(rank) ? RankState::exited : record.state;
    if (state == RankState::exited) total.exited_rank = get_lower_rank(total.exited_rank, rank);
    if (state != RankState::alive) continue;
    total.has_waiting_rank = true;
    total.prevents_snapshot |= record.is_finalized || !record.locks.empty();
    arrived_ranks_.erase(rank);
  }
}

void Barrier::complete_barrier() {
  if (!total_.has_waiting_rank) {
    if (state_.lost_rank) {
      return node_.host.end_job(1, fmt::format("rank {} was lost, and is not restartable",
                                               to_index(state_.lost_rank->rank)));
    }
    if (!total_.unverified_result) return node_.host.end_job(0, "");
    return node_.host.end_job(kUnverifiedJobStatus, "the computation has finished, but " +
                                                        describe_result(*total_.unverified_result));
  }
  if (total_.exited_rank) {
    return node_.host.end_job(1,
                              fmt::format("rank {} exited while other ranks wait at barrier {}",
                                          to_index(*total_.exited_rank), node_.barrier_count + 1));
  }
  total_.prevents_snapshot |= state_.lost_rank.has_value();
  release_ = {.lamport_time = node_.clock.get_time(),
              .results = total_.contributions.compute_results()};
  // A snapshot cannot store such a result.
  for (const auto& [key, result] : release_.results.reductions)
    total_.prevents_snapshot |= result.exceeds_memory;
  for (BarrierParticipant* participant : participants_)
    participant->build_release(total_, release_);
  prepare_release(0);
}

void Barrier::prepare_release(size_t participant_index) {
  if (participant_index < participants_.size()) {
    return participants_[participant_index]->prepare_release(
        total_, release_, [this, participant_index] { prepare_release(participant_index + 1); });
  }
  total_ = {};
  node_.send_message(node_.self, std::exchange(release_, {}));
}

void Barrier::handle_message(NodeId /*source*/, BarrierRelease& release) {
  std::map<NodeId, BarrierRelease> child_releases;
  for (const NodeId child : node_.tree.get_children()) child_releases[child] = release;
  for (BarrierParticipant* participant : participants_)
    participant->split_release(release, child_releases);
  for (const NodeId child : node_.tree.get_children())
    node_.send_message(child, std::move(child_releases[child]));

  ++state_.barrier_count;
  state_.previous_results = std::exchange(state_.results, release.results);
  const Continuation allow_departure = delay_departure();
  for (BarrierParticipant* participant : participants_) participant->apply_release(release, *this);
  allow_departure();
  finish_arrival_delay();
}

}  // namespace tidemark
