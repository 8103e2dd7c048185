#include "protocol/coherence/update_exchange.h"

namespace tidemark {

void UpdateExchange::add_promises(const SealAck& ack) {
  for (const NodeId outdated : ack.outdated_nodes) ++promised_counts_[outdated];
}

void UpdateExchange::merge_arrival(BarrierArrive& total, const BarrierArrive& part) {
  for (const auto& [node, count] : part.update_counts) total.update_counts[node] += count;
}

void UpdateExchange::build_arrival(BarrierArrive& total) {
  merge_arrival(total, {.update_counts = std::exchange(promised_counts_, {})});
  std::erase_if(total.update_counts, [this](const auto& entry) {
    return node_.tree.is_in_subtree(entry.first) && subtree_counts_.insert(entry).second;
  });
}

void UpdateExchange::split_release(BarrierRelease& release,
                                   std::map<NodeId, BarrierRelease>& child_releases) {
  UpdateCounts counts = std::exchange(subtree_counts_, {});
  for (const auto& [node, count] : std::exchange(release.update_counts, {})) counts[node] += count;
  for (auto& [child, child_release] : child_releases) child_release.update_counts.clear();
  for (const auto& [node, count] : counts) {
    BarrierRelease& target =
        node == node_.self ? release : child_releases.at(node_.tree.find_child(node));
    target.update_counts[node] = count;
  }
}

void UpdateExchange::apply_release(const BarrierRelease& release, BarrierGate& gate) {
  missing_update_count_ = release.update_counts.empty() ? 0 : release.update_counts.at(node_.self);
  barrier_time_ = release.lamport_time;
  on_complete_ = gate.delay_departure();
  finish_if_complete();
}

void UpdateExchange::handle_message(NodeId source, PageUpdate& update) {
  if (update.barrier_number) return add_early_update(source, update);
  if (!update.log_position) return apply_update(source, update);
  const auto [shard, index] = *update.log_position;
  log_.await_entry(shard, index,
                   [this, source, update = std::move(update)] { apply_update(source, update); });
}

void UpdateExchange::apply_update(NodeId source, const PageUpdate& update) {
  cache_.handle_update(update);
  // A replica that has executed later commits gives valid copies, but not the bases of later diffs.
  if (const std::optional<LogPosition>& position = update.log_position;
      position &&
      log_.get_replicas().get_replica(position->shard).get_last_change_index() > position->index) {
    for (const VersionedUpdate& copied : update.updates) {
      cache_.forbid_patches(copied.pages);
      node_.statistics.late_replica_copy_page_count += count_pages(copied.pages.pages);
    }
  }
  if ((missing_part_counts_[source] += int64_t{update.part_count.value_or(0)} - 1) != 0) return;
  missing_part_counts_.erase(source);
  --missing_update_count_;
  finish_if_complete();
}

UpdateExchange::EarlyUpdates& UpdateExchange::get_early_updates(uint64_t barrier_number) {
  return early_updates_.try_emplace(barrier_number, node_.options).first->second;
}

void UpdateExchange::add_early_update(NodeId source, const PageUpdate& update) {
  EarlyUpdates& early = get_early_updates(*update.barrier_number);
  ++early.update_count;
  for (const VersionedUpdate& patch : update.updates) {
    early.pages[patch.pages.block] |= patch.pages.pages;
    for (const VersionedDiff& sealed : patch.diffs) {
      early.diffs.add_entry({sealed.version, source, sealed.diff});
    }
  }
  if (*update.barrier_number == node_.barrier_count) finish_if_complete();
}

// The other updates have covered every page that changed again, so an early diff is all that its
// page can still lack of the seals before the barrier.
void UpdateExchange::apply_early_updates(const EarlyUpdates& early) {
  PageUpdate update{.version = barrier_time_};
  for (const auto& [block, pages] : early.pages) {
    VersionedUpdate patch{{block, 0}, barrier_time_};
    for (const DiffLog::Entry& entry : early.diffs.get_entries(block)) {
      patch.pages.pages |= entry.diff.pages;
      patch.diffs.push_back({entry.version, entry.diff});
    }
    cache_.record_missing_diffs({block, pages & ~patch.pages.pages}, barrier_time_);
    node_.statistics.early_page_count += count_pages(patch.pages.pages);
    update.updates.push_back(std::move(patch));
  }
  cache_.handle_update(update);
}

void UpdateExchange::finish_if_complete() {
  const EarlyUpdates& early = get_early_updates(node_.barrier_count);
  if (missing_update_count_ != early.update_count) return;
  apply_early_updates(early);
  early_updates_.erase(node_.barrier_count);
  cache_.finish_barrier(barrier_time_);
  std::exchange(on_complete_, {})();
}

}  // namespace tidemark
