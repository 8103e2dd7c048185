#include "protocol/types/diff_set.h"

#include <algorithm>
#include <map>

namespace tidemark {
namespace {

constexpr size_t kMinSweepPeriodSize = size_t{1} << 20;
constexpr unsigned kCopyingSweepNumber = 2;
constexpr uint32_t kChunkBlockCount = 128;

// The records in diff.bytes, including the superseded ones.
unsigned count_stored_records(const BlockDiff& diff) {
  return count_pages(RecordIndex(diff.bytes.get_view()).get_pages());
}

// A sweep period exceeds the size of the uncopied diffs, so the diffs of pages that are staged in
// every round are superseded before their second sweep. Each other diff is copied once.
void sweep_set(DiffSet& diffs) {
  diffs.superseded_size = diffs.uncopied_size = 0;
  for (auto& [block, retained] : diffs) {
    if (retained.sweep_count == kCopyingSweepNumber) continue;
    Bytes& bytes = retained.diff.bytes;
    if (++retained.sweep_count == kCopyingSweepNumber) {
      bytes = Bytes::copy_from(bytes.get_view());
    } else {
      diffs.uncopied_size += bytes.size();
    }
  }
}

}  // namespace

std::span<DiffSet::Entry> DiffSet::find_entries(BlockId block) const {
  std::vector<Entry>* entries = chunks_.find_chunk(to_index(block) / kChunkBlockCount);
  if (entries == nullptr || entries->back().first < block) return {};
  const auto begin = std::ranges::lower_bound(*entries, block, {}, &Entry::first);
  return {begin, std::find_if(begin, entries->end(),
                              [&](const Entry& entry) { return entry.first != block; })};
}

const RetainedDiff& DiffSet::add_diff(HomeDiff diff) {
  const BlockId block = diff.diff.block;
  std::vector<Entry>& entries = chunks_.get_chunk(to_index(block) / kChunkBlockCount);
  // A bulk interval fills its chunks alike, so this saves most reallocations.
  if (entries.empty()) entries.reserve(size_ / chunks_.get_slots().size() * 5 / 4);
  const auto position = entries.empty() || entries.back().first <= block
                            ? entries.end()
                            : std::ranges::upper_bound(entries, block, {}, &Entry::first);
  ++size_;
  return entries.emplace(position, block, RetainedDiff(std::move(diff)))->second;
}

void DiffSet::remove_empty_diffs(BlockId block) {
  const uint32_t index = to_index(block) / kChunkBlockCount;
  std::vector<Entry>* entries = chunks_.find_chunk(index);
  if (entries == nullptr) return;
  size_ -= std::erase_if(*entries, [&](const Entry& entry) {
    return entry.first == block && entry.second.diff.pages == 0;
  });
  if (entries->empty()) chunks_.remove_chunk(index);
}

void DiffSet::remove_block(BlockId block) {
  for (Entry& entry : find_entries(block)) entry.second.diff.pages = 0;
  remove_empty_diffs(block);
}

std::vector<RetainedDiff> DiffSet::take_diffs(const std::vector<ShardId>& homes) {
  std::vector<RetainedDiff> taken;
  const auto is_taken = [&](const Entry& entry) {
    return std::ranges::find(homes, entry.second.home) != homes.end();
  };
  for (auto& [index, entries] : chunks_.get_slots()) {
    for (Entry& entry : entries) {
      if (is_taken(entry)) taken.push_back(std::move(entry.second));
    }
    std::erase_if(entries, is_taken);
  }
  std::erase_if(chunks_.get_slots(), [](const auto& slot) { return slot.chunk.empty(); });
  size_ -= taken.size();
  return taken;
}

void supersede_pages(BlockDiff& diff, PageMask pages) {
  if ((diff.pages & pages) == 0) return;
  diff.pages &= ~pages;
  if (2 * count_pages(diff.pages) < count_stored_records(diff)) {
    diff = select_pages(diff, diff.pages);
  }
}

PageMask find_pages(const std::vector<PageSet>& page_sets, BlockId block) {
  const auto pages = std::ranges::lower_bound(page_sets, block, {}, &PageSet::block);
  return pages != page_sets.end() && pages->block == block ? pages->pages : 0;
}

void merge_page_sets(std::vector<PageSet>& page_sets, const std::vector<PageSet>& added) {
  std::map<BlockId, PageMask> blocks;
  for (const auto& [block, pages] : page_sets) blocks[block] |= pages;
  for (const auto& [block, pages] : added) blocks[block] |= pages;
  page_sets.clear();
  for (const auto& [block, pages] : blocks) page_sets.push_back({block, pages});
}

PageMask get_diff_pages(const DiffSet& diffs, BlockId block) {
  PageMask pages = 0;
  for (const auto& entry : diffs.get_block_diffs(block)) pages |= entry.second.diff.pages;
  return pages;
}

void supersede_pages(DiffSet& diffs, PageSet pages) {
  bool has_empty_diff = false;
  for (auto& [block, retained] : diffs.get_block_diffs(pages.block)) {
    BlockDiff& diff = retained.diff;
    const size_t previous_size = diff.bytes.size();
    supersede_pages(diff, pages.pages);
    if (diff.bytes.size() != previous_size) diffs.superseded_size += previous_size;
    has_empty_diff |= diff.pages == 0;
  }
  if (has_empty_diff) diffs.remove_empty_diffs(pages.block);
}

void sweep_diffs(const std::vector<DiffSet*>& sets) {
  size_t superseded_size = 0;
  size_t uncopied_size = 0;
  for (const DiffSet* diffs : sets) {
    superseded_size += diffs->superseded_size;
    uncopied_size += diffs->uncopied_size;
  }
  if (superseded_size <= uncopied_size + kMinSweepPeriodSize) return;
  for (DiffSet* diffs : sets) sweep_set(*diffs);
}

void add_staged_diff(DiffSet& diffs, const StagedDiff& staged) {
  supersede_pages(diffs, staged.get_compared_pages());
  if (staged.diff.diff.pages != 0) diffs.add_diff(staged.diff);
}

void add_staging_statistics(const DiffSet& diffs, ProtocolStatistics& statistics) {
  statistics.live_diff_count += diffs.size();
  for (const auto& [block, staged] : diffs) {
    statistics.staged_page_count += count_pages(staged.diff.pages);
    statistics.staged_record_count += count_stored_records(staged.diff);
  }
}

void supersede_requests(std::vector<StageRequest>& requests, const StageRequest& later) {
  for (StageRequest& earlier : requests) {
    earlier.compared_pages &= ~later.compared_pages;
    supersede_pages(earlier.diff, later.compared_pages);
  }
  std::erase_if(requests, [](const StageRequest& request) { return request.compared_pages == 0; });
}

}  // namespace tidemark
