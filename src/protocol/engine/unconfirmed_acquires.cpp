#include "protocol/engine/unconfirmed_acquires.h"

namespace tidemark {
namespace {

// A rank that releases more locks than this starts its history again (I6).
constexpr size_t kMaxSuccessorCount = 64;

}  // namespace

std::optional<CheckpointId> UnconfirmedAcquires::get_selected_checkpoint(Rank rank) const {
  const auto& selected = replicas_.get_replica(to_shard(rank)).get_restart_state().selected;
  return selected ? std::optional(selected->id) : std::nullopt;
}

void UnconfirmedAcquires::record_commit(Rank rank, std::optional<LockId> released_lock) {
  if (!node_.options.has_unconfirmed_acquires) return;
  RankHistory& history = histories_[rank];
  if (!std::exchange(history.has_acquired, false)) history.successors.erase(history.released_lock);
  history.checkpoint = get_selected_checkpoint(rank);
  history.released_lock = released_lock;
  if (released_lock) prefetch_successor(history);
}

void UnconfirmedAcquires::record_departure(Rank rank) {
  if (const auto entry = histories_.find(rank); entry != histories_.end())
    prefetch_successor(entry->second);
}

void UnconfirmedAcquires::prefetch_successor(const RankHistory& history) {
  const auto successor = history.successors.find(history.released_lock);
  if (successor == history.successors.end() || !successor->second.has_recurred) return;
  ++node_.statistics.predicted_acquire_count;
  locks_.prefetch_token(successor->second.lock);
}

bool UnconfirmedAcquires::record_acquire(Rank rank, LockId lock) {
  const auto entry = histories_.find(rank);
  if (entry == histories_.end()) return false;
  RankHistory& history = entry->second;
  if (!std::exchange(history.has_acquired, true)) {
    if (history.successors.size() >= kMaxSuccessorCount) history.successors.clear();
    const auto [successor, is_new] = history.successors.try_emplace(history.released_lock);
    successor->second = {lock, !is_new && successor->second.lock == lock};
  }
  return history.checkpoint && history.checkpoint == get_selected_checkpoint(rank);
}

}  // namespace tidemark
