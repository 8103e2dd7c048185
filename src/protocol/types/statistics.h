#pragma once

#include <cstdint>

#include "protocol/types/diff_reason.h"

namespace tidemark {

struct ProtocolStatistics {
  // Events since the node joined.
  uint64_t commit_count = 0;
  uint64_t acquire_count = 0;
  // The subset that was granted before the backups had answered.
  uint64_t unconfirmed_grant_count = 0;
  // Releases whose lock passed on before the backups had answered, and those that a limit of the
  // suffixes has prevented.
  uint64_t early_release_count = 0;
  uint64_t refused_suffix_count = 0;
  // Of the suffixes that these have published, and of those that grants have brought here.
  uint64_t published_suffix_bytes = 0;
  uint64_t received_suffix_bytes = 0;
  // Tokens with pending suffixes that waited for a backup, because a local rank was unprotected.
  uint64_t delayed_grant_count = 0;
  // Logs that a recovery has completed from a suffix.
  uint64_t restored_suffix_count = 0;
  // Diffs of other ranks that the homes on this node have prepared.
  uint64_t prepared_diff_count = 0;
  // Checked records that reached the homes on this node, and the subset that these have rejected.
  uint64_t checked_page_count = 0;
  uint64_t rejected_page_count = 0;
  // Copies that became invalid because they lacked the base of a checked record.
  uint64_t mismatched_page_count = 0;
  // At a backup: prepared diffs that it did not get back, pages that its cache has copied from its
  // replica, and the subset that had later commits.
  uint64_t unechoed_diff_count = 0;
  uint64_t replica_copy_page_count = 0;
  uint64_t late_replica_copy_page_count = 0;
  uint64_t remote_fetch_count = 0;
  uint64_t received_page_count = 0;
  // Pages that reached this node again with no acquire or barrier since their last arrival.
  uint64_t repeated_page_count = 0;
  uint64_t pushed_page_count = 0;
  // Subsets of these: pages that arrived as diffs and were brought up to date, those among them
  // that had a delta record, and pages that arrived as diffs for a copy that was gone.
  uint64_t patched_page_count = 0;
  uint64_t delta_patched_page_count = 0;
  uint64_t unpatched_page_count = 0;
  // Pushed pages whose diffs were sent before the barrier.
  uint64_t early_page_count = 0;
  // Pages to which two or more local diffs were applied again after an earlier diff.
  uint64_t reordered_page_count = 0;
  // Pages whose refresh an acquire left to the next barrier.
  uint64_t deferred_page_count = 0;
  uint64_t evicted_page_count = 0;
  uint64_t migrated_page_count = 0;
  // At the root: regions that have got a PageOrder, from a placement or from a snapshot.
  uint64_t reordered_region_count = 0;
  uint64_t revalidation_count = 0;
  // Copies that a notice for a range had invalidated, and that a barrier found unchanged.
  uint64_t confirmed_page_count = 0;
  uint64_t combined_page_count = 0;
  // At the root: pages that stayed combined in a new epoch.
  uint64_t restored_combined_page_count = 0;
  // Pages that commits replicated as diffs, and by replay.
  uint64_t diff_page_count = 0;
  uint64_t unsent_page_count = 0;
  // Unsent pages that were later sent whole, and those that a replay has rebuilt.
  uint64_t resent_page_count = 0;
  uint64_t rebuilt_page_count = 0;
  uint64_t passed_audit_count = 0;
  // The commits after which a worker could omit diffs, and the others by DiffReason.
  uint64_t omitting_commit_count = 0;
  std::array<uint64_t, kDiffReasonTexts.size()> diff_commit_counts{};
  // Pages that became exclusive, those that their workers returned, and the workers that did not.
  uint64_t exclusive_page_count = 0;
  uint64_t returned_page_count = 0;
  uint64_t recall_timeout_count = 0;

  // Current sizes. Outbox entries and log entries are collected in batches, so a few remain while
  // a rank is idle.
  uint64_t live_interval_count = 0;
  uint64_t live_diff_count = 0;
  // The distinct pages of each open interval at the replicas and the home, and the records that
  // these hold for them, including superseded ones.
  uint64_t staged_page_count = 0;
  uint64_t staged_record_count = 0;
  uint64_t live_log_entry_count = 0;
  uint64_t live_notice_count = 0;
  uint64_t live_lock_count = 0;
  uint64_t live_suffix_count = 0;
  uint64_t cached_page_count = 0;
  uint64_t replica_page_count = 0;
};

}  // namespace tidemark
