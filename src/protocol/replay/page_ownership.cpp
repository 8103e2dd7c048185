#include "protocol/replay/page_ownership.h"

#include <bit>

namespace tidemark {
namespace {

// A block with fewer unsent pages is not taken for a part of a strip.
constexpr unsigned kMinStripPageCount = kPagesPerBlock / 8;

// Returns those pages of `block` that begin or end a strip of several blocks. Another rank's part
// may have the rest of such a page, so a pass of all ranks over their own parts would wait in a
// chain.
PageMask find_strip_ends(const ShardReplica& replica, BlockId block) {
  const PageMask pages = replica.get_unsent_pages(block);
  const PageMask previous =
      block == BlockId{0} ? 0 : replica.get_unsent_pages(BlockId{to_index(block) - 1});
  const PageMask next = replica.get_unsent_pages(get_next(block));
  if (previous == 0 && count_pages(next) >= kMinStripPageCount) return pages & -pages;
  return next == 0 && count_pages(previous) >= kMinStripPageCount ? std::bit_floor(pages) : 0;
}

}  // namespace

std::vector<PageSet> PageOwnership::list_missing_returns(Rank rank, const CommitRequest& request) {
  if (node_.options.exclusive_page_period == 0) return {};
  const bool may_keep_pages =
      request.keeps_exclusive_pages && replay_.can_keep_exclusive_pages(rank, request.kind);
  std::vector<PageSet> missing =
      may_keep_pages ? pages_.list_recalled_pages(rank) : pages_.list_pages(rank);
  for (auto& [block, pages] : missing) pages &= ~find_pages(request.returned_pages, block);
  std::erase_if(missing, [](PageSet pages) { return pages.pages == 0; });
  return missing;
}

std::vector<PageHash> PageOwnership::hash_pages(Rank rank, IntervalId interval,
                                                const std::vector<PageSet>& page_sets) {
  std::vector<PageHash> hashes;
  hashes.reserve(page_sets.size());
  for (const PageSet& pages : page_sets) {
    const std::byte* block = node_.store.get_worker_block(rank, pages.block);
    hashes.push_back({to_index(interval), pages, compute_page_hash(block, pages.pages)});
    node_.statistics.returned_page_count += count_pages(pages.pages);
  }
  return hashes;
}

void PageOwnership::prepare_commit(Rank rank, const CommitRequest& request, CommitEntry& entry) {
  if (node_.options.exclusive_page_period == 0) return;
  for (const auto& [block, pages] : entry.unsent_pages) written_pages_[rank][block] |= pages;
  const std::vector<PageSet>& returned = request.returned_pages;
  open_commits_[rank] = {returned,
                         request.keeps_exclusive_pages && request.kind == CommitKind::barrier};
  if (returned.empty()) return;
  pages_.begin_return(rank, returned);
  const ShardReplica& replica = log_.get_replicas().get_replica(to_shard(rank));
  // A replay from a commit checkpoint has no pages at this commit.
  if (!replica.get_restart_state().has_pending_commit_checkpoint())
    entry.page_hashes = hash_pages(rank, get_next(replica.get_record().interval), returned);
  if (replay_.can_omit_diffs(rank, request.kind))
    return merge_page_sets(entry.unsent_pages, returned);
  // No replica has a base for a diff.
  for (const PageSet& pages : returned) {
    node_.statistics.resent_page_count += count_pages(pages.pages);
    log_.append_entry(to_shard(rank), StageImageEntry{encode_image(
                                          pages, node_.store.get_worker_block(rank, pages.block))});
  }
}

std::vector<PageSet> PageOwnership::finish_commit(Rank rank) {
  // A commit of an earlier epoch has no entry.
  const auto commit = open_commits_.extract(rank);
  if (!commit) return {};
  if (!commit.mapped().returned_pages.empty())
    pages_.finish_return(rank, commit.mapped().returned_pages);
  if (!commit.mapped().accepts_pages || node_.barrier_count < grant_barrier_counts_[rank] ||
      sequencer_.has_waiting_read() ||
      !replay_.can_keep_exclusive_pages(rank, CommitKind::barrier) ||
      log_.get_replicas().get_record(rank).mode != RankMode::plain) {
    return {};
  }
  grant_barrier_counts_[rank] = node_.barrier_count + node_.options.exclusive_page_period;
  std::vector<PageSet> granted = pages_.grant_pages(rank, take_eligible_pages(rank));
  for (const PageSet& pages : granted) {
    node_.statistics.exclusive_page_count += count_pages(pages.pages);
    node_.store.discard_pages(Area::replica, pages);
  }
  return granted;
}

std::vector<PageSet> PageOwnership::take_eligible_pages(Rank rank) {
  const ShardReplica& replica = log_.get_replicas().get_replica(to_shard(rank));
  std::vector<PageSet> eligible;
  for (auto [block, pages] : std::exchange(written_pages_[rank], {})) {
    pages &= replica.get_unsent_pages(block) & ~pages_.get_unreadable_pages(block);
    pages &= copies_.get_unshared_pins(rank, block) & ~coherence_.get_subscribed_pages(block) &
             ~coherence_.get_combined_pages(block) & ~sequencer_.get_unapplied_pages(block);
    pages &= ~find_strip_ends(replica, block);
    if (pages != 0) eligible.push_back({block, pages});
  }
  return eligible;
}

void PageOwnership::accept_pages(Rank rank, const std::vector<PageSet>& page_sets) {
  const ShardId shard = to_shard(rank);
  pages_.begin_return(rank, page_sets);
  const IntervalId interval = log_.get_replicas().get_record(rank).interval;
  log_.append_entry(shard, PageHashEntry{hash_pages(rank, interval, page_sets)});
  for (const PageSet& pages : page_sets) node_.store.copy_worker_pages(rank, pages);
  log_.await_replication({shard},
                         [this, rank, page_sets] { pages_.finish_return(rank, page_sets); });
}

void PageOwnership::apply_release(const BarrierRelease& release, BarrierGate& gate) {
  if (!release.starts_snapshot) return;
  std::vector<PageSet> page_sets = pages_.list_unreadable_pages();
  if (page_sets.empty()) return;
  // The snapshot keeps its position in the queue, before the seals of ranks that have departed.
  pages_.await_pages(std::move(page_sets), [resume_queue = sequencer_.suspend_queue(),
                                            allow_departure = gate.delay_departure()] {
    resume_queue();
    allow_departure();
  });
}

}  // namespace tidemark
