#include "protocol/coherence/combined_pages.h"

#include "common/check.h"

namespace tidemark {
namespace {

// A page is combined again if it is still in wide use after this many idle periods.
constexpr uint64_t kMaxAgeInIdlePeriods = 64;
// The record of all writes between two barriers may have this many further bytes for each worker.
constexpr size_t kWriteSizePerWorker = 32;

}  // namespace

PageMask CombinedPages::get_pages(BlockId block) const {
  const auto entry = pages_.find(block);
  return entry == pages_.end() ? 0 : entry->second.combined;
}

PageMask CombinedPages::get_current_pages(BlockId block) const {
  const auto entry = pages_.find(block);
  return entry == pages_.end() ? 0 : entry->second.combined & ~entry->second.outdated;
}

PageMask CombinedPages::select_large_writes(const BlockDiff& diff) const {
  const size_t max_record_size =
      kMaxCombinedWriteSize + kWriteSizePerWorker * node_.configuration->get_worker_count();
  PageMask pages = 0;
  for_each_page(diff.pages, [&](unsigned index) {
    if (get_record_size(diff, index) > max_record_size) pages |= get_page_bit(index);
  });
  return pages;
}

std::vector<PageSet> CombinedPages::list_pages() const {
  std::vector<PageSet> pages;
  pages.reserve(ages_.size());
  for (const auto& [page, age] : ages_) pages.push_back(page);
  return pages;
}

void CombinedPages::add_writes(const WriteRuns& writes, std::optional<Rank> local_writer) {
  for (const BlockDiff& diff : writes_.merge_runs(writes).build_diffs()) {
    apply_to_copies(diff, local_writer);
  }
}

void CombinedPages::apply_to_copies(const BlockDiff& diff, std::optional<Rank> local_writer) {
  TIDEMARK_CHECK((diff.pages & ~get_pages(diff.block)) == 0);
  TIDEMARK_CHECK(apply_diff(diff, node_.store.get_block(Area::cache, diff.block)));
  copies_.mark_stale({diff.block, diff.pages}, local_writer);
}

std::vector<PageSet> CombinedPages::admit_pages(const std::vector<PageSet>& proposed) const {
  std::vector<PageSet> admitted;
  for (const PageSet& pages : proposed) {
    for_each_page(pages.pages & ~get_pages(pages.block), [&](unsigned index) {
      if (ages_.size() + admitted.size() < node_.options.max_combined_page_count) {
        admitted.push_back({pages.block, get_page_bit(index)});
      }
    });
  }
  return admitted;
}

void CombinedPages::merge_arrival(BarrierArrive& total, const BarrierArrive& part) {
  std::vector<PageSet>& proposed = total.proposed_combined_pages;
  proposed.insert(proposed.end(), part.proposed_combined_pages.begin(),
                  part.proposed_combined_pages.end());
  proposed.resize(std::min(proposed.size(), node_.options.max_combined_page_count));
  total.combined_writes.merge_runs(part.combined_writes);
}

void CombinedPages::build_arrival(BarrierArrive& total) {
  const auto is_local = [this](const WriteRuns::Run& run) { return run.origin == node_.self; };
  merge_arrival(total, {.proposed_combined_pages = policy_.take_proposals(),
                        .combined_writes = writes_.select_runs(is_local)});
}

void CombinedPages::build_release(BarrierArrive& total, BarrierRelease& release) {
  for (const BlockDiff& diff : total.combined_writes.build_diffs()) {
    // A backup would apply the diff after it has freed the region.
    const Region* region = node_.home_map.find_region(diff.block);
    if (total.contributions.freed_regions.contains(region->first_block)) continue;
    node_.home_map.split_diff(diff, release.combined_diffs);
  }
  if (node_.configuration->has_joining_replicas()) total.proposed_combined_pages.clear();
  total.proposed_combined_pages = admit_pages(total.proposed_combined_pages);
}

void CombinedPages::apply_release(const BarrierRelease& release, BarrierGate& /*gate*/) {
  for (const Rank rank : replicas_.get_local_ranks()) {
    if (!replicas_.get_replica(to_shard(rank)).get_header().combined_writes.is_empty()) {
      log_.append_entry(to_shard(rank), CollectCombinedEntry{collected_time_});
    }
  }
  collected_time_ = release.lamport_time;
  writes_ = {};

  for (const PageSet& pages : release.withheld_combined_pages) {
    record_writes(pages, 0);
    pages_.at(pages.block).outdated |= pages.pages;
    copies_.mark_stale(pages);
  }
  std::map<ShardId, std::vector<BlockDiff>> home_diffs;
  for (const HomeDiff& combined : release.combined_diffs) {
    const BlockDiff& diff = combined.diff;
    apply_to_copies(diff, std::nullopt);
    record_writes({diff.block, diff.pages}, select_large_writes(diff));
    if (node_.is_primary(combined.home)) home_diffs[combined.home].push_back(diff);
  }
  changed_homes_.clear();
  for (auto& [home, diffs] : home_diffs) {
    log_.append_entry(home, ApplyCombinedEntry{release.lamport_time, std::move(diffs)});
    changed_homes_.push_back(home);
  }

  const uint64_t idle_period = node_.options.combined_idle_barrier_count;
  std::erase_if(ages_, [&](const auto& entry) {
    if (!entry.second.has_large_writes &&
        node_.barrier_count - entry.second.last_written_barrier <= idle_period &&
        node_.barrier_count - entry.second.first_barrier <= kMaxAgeInIdlePeriods * idle_period) {
      return false;
    }
    remove_pages(entry.first);
    return true;
  });
}

void CombinedPages::record_writes(PageSet pages, PageMask large_pages) {
  for_each_page(pages.pages, [&](unsigned index) {
    PageAge& age = ages_.at({pages.block, get_page_bit(index)});
    age.last_written_barrier = node_.barrier_count;
    age.has_large_writes = (large_pages & get_page_bit(index)) != 0;
  });
}

void CombinedPages::replace_outdated_pages(const PageImage& image) {
  const PageSet pages = image.get_page_set();
  PageMask& outdated = pages_.at(pages.block).outdated;
  TIDEMARK_CHECK((pages.pages & ~outdated) == 0);
  outdated &= ~pages.pages;
  write_image(node_.store, Area::cache, image, kAllPages);
  for (const BlockDiff& diff : writes_.build_diffs()) {
    if (diff.block == pages.block)
      apply_to_copies({diff.block, diff.pages & pages.pages, diff.bytes}, std::nullopt);
  }
  copies_.mark_stale(pages);
}

void CombinedPages::add_pages(const PageImage& image) {
  const PageSet pages = image.get_page_set();
  unpin_pages(node_.store, pages);
  write_image(node_.store, Area::cache, image, kAllPages);
  copies_.mark_stale(pages);
  pages_[pages.block].combined |= pages.pages;
  for_each_page(pages.pages, [&](unsigned index) {
    ages_[{pages.block, get_page_bit(index)}] = {node_.barrier_count, node_.barrier_count};
  });
}

void CombinedPages::mark_writes_applied(ShardId home) {
  if (replicas_.get_replica(home).get_header().combined_time >= collected_time_) return;
  log_.append_entry(home, ApplyCombinedEntry{collected_time_});
}

void CombinedPages::remove_pages(PageSet pages) {
  node_.store.discard_pages(Area::cache, pages);
  // The home does not know that this node has them.
  copies_.mark_stale(pages);
  BlockPages& block = pages_.at(pages.block);
  block.outdated &= ~pages.pages;
  if ((block.combined &= ~pages.pages) == 0) pages_.erase(pages.block);
}

void CombinedPages::remove_blocks(BlockId first, BlockId end) {
  for (auto entry = ages_.lower_bound({first, 0}); entry != ages_.end() && entry->first.block < end;
       entry = ages_.erase(entry)) {
    remove_pages(entry->first);
  }
}

}  // namespace tidemark
