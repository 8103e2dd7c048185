#include "protocol/recovery/unverified_results.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr uint64_t kExpiryIntervalBarrierCount = 16;

}  // namespace

void UnverifiedResults::mark_rank(Rank rank, const std::string& reason) {
  if (try_store_mark(rank, reason)) node_.host.report_unverified_result({rank, reason});
}

bool UnverifiedResults::try_store_mark(Rank rank, const std::string& reason) {
  if (log_.get_replicas().get_record(rank).unverified_reason) return false;
  log_.append_entry(to_shard(rank), UnverifiedEntry{reason});
  log_.expedite_entries();
  return true;
}

void UnverifiedResults::store_node_marks() {
  for (const auto& [rank, reason] : node_reasons_) {
    if (node_.is_primary(to_shard(rank))) mark_rank(rank, reason);
  }
}

void UnverifiedResults::store_node_uses() {
  std::vector<PathUse> uses;
  if (!has_added_records_)
    uses.assign(node_uses_.stored_uses.begin(), node_uses_.stored_uses.end());
  for (PathUse& use : std::exchange(node_uses_.new_uses, {})) {
    if (is_locked_file_key(use.key) && !use.barrier_count) use.barrier_count = node_.barrier_count;
    if (node_uses_.stored_uses.insert(use).second) uses.push_back(std::move(use));
  }
  const ReplicaSet& replicas = log_.get_replicas();
  for (const Rank rank : replicas.get_local_ranks()) {
    PathUseEntry entry;
    std::ranges::copy_if(uses, std::back_inserter(entry.uses), [&](const PathUse& use) {
      const bool is_node_use =
          use.kind == PathUseKind::change || use.kind == PathUseKind::initial_state;
      return (is_node_use || use.rank == rank) &&
             !replicas.get_record(rank).path_uses.contains(use);
    });
    if (!entry.uses.empty()) log_.append_entry(to_shard(rank), std::move(entry));
  }
  // A second start needs the initial states before any commit would send them.
  if (std::ranges::count(uses, PathUseKind::initial_state, &PathUse::kind) != 0)
    log_.expedite_entries();
  if (!std::exchange(has_added_records_, true)) {
    for (const Rank rank : replicas.get_local_ranks()) {
      for (const PathUse& use : replicas.get_record(rank).path_uses) add_path_use(use);
    }
  }
  for (const PathUse& use : uses) add_path_use(use);
  if (!uses.empty()) remove_expired_uses();
}

void UnverifiedResults::remove_expired_uses() {
  const uint64_t barrier_count = node_.barrier_count;
  if (barrier_count < expiry_barrier_count_ + kExpiryIntervalBarrierCount) return;
  expiry_barrier_count_ = barrier_count;
  const auto is_expired = [&](const PathUse& use) { return use.is_expired(barrier_count); };
  conflict_finder_.remove_expired_uses(barrier_count);
  std::erase_if(node_uses_.stored_uses, is_expired);
  const ReplicaSet& replicas = log_.get_replicas();
  for (const Rank rank : replicas.get_local_ranks()) {
    if (std::ranges::any_of(replicas.get_record(rank).path_uses, is_expired))
      log_.append_entry(to_shard(rank), PathUseEntry{.expiry_barrier_count = barrier_count});
  }
}

void UnverifiedResults::add_path_use(const PathUse& use) {
  if (conflict_finder_.get_conflict() || !conflict_finder_.add_use(use)) return;
  unsent_uses_.push_back(use);
  if (const auto& conflict = conflict_finder_.get_conflict())
    node_.host.report_unverified_result(*conflict);
}

void UnverifiedResults::merge_arrival(BarrierArrive& total, const BarrierArrive& part) {
  merge_result(total.unverified_result, part.unverified_result);
  // The job is unverified in any case.
  if (part.unverified_result) return;
  for (const PathUse& use : part.path_uses) add_path_use(use);
  if (!part.path_uses.empty()) remove_expired_uses();
}

void UnverifiedResults::build_arrival(BarrierArrive& total) {
  total.path_uses = std::exchange(unsent_uses_, {});
  const ReplicaSet& replicas = log_.get_replicas();
  for (const Rank rank : replicas.get_local_ranks()) {
    if (const auto& reason = replicas.get_record(rank).unverified_reason)
      merge_result(total.unverified_result, UnverifiedResult{rank, *reason});
  }
  for (const auto& [rank, reason] : node_reasons_)
    merge_result(total.unverified_result, UnverifiedResult{rank, reason});
  if (!total.unverified_result) total.unverified_result = conflict_finder_.get_conflict();
}

// The node that has found the result has reported it.
void UnverifiedResults::apply_release(const BarrierRelease& release, BarrierGate& /*gate*/) {
  const std::optional<UnverifiedResult>& result = release.unverified_result;
  if (result && node_.is_primary(to_shard(result->rank)))
    try_store_mark(result->rank, result->reason);
}

}  // namespace tidemark
