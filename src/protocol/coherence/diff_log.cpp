#include "protocol/coherence/diff_log.h"

#include <algorithm>

namespace tidemark {
namespace {

// Charged for each record beside its size, so that a page has few entries.
constexpr size_t kRecordOverheadSize = 128;
// An entry's part of a vector that doubles, and the allocation of its bytes. With locks, that is
// several times the size of a diff.
constexpr size_t kEntryOverheadSize = 2 * sizeof(DiffLog::Entry) + 64;

}  // namespace

PageMask DiffLog::add_entry(Entry entry, bool may_share_bytes) {
  const PageMask pages = entry.diff.pages;
  BlockLog& log = blocks_[entry.diff.block];
  const bool is_full = size_bytes_ > options_.max_diff_log_bytes;
  PageMask overflowing_pages = 0;
  for_each_page(pages & ~log.dropped_pages, [&](unsigned index) {
    uint32_t& size = log.page_sizes[index];
    size += get_record_size(entry.diff, index) + kRecordOverheadSize;
    if (is_full || size > options_.max_logged_page_size) overflowing_pages |= get_page_bit(index);
  });
  if (overflowing_pages != 0) drop_pages(log, overflowing_pages);
  if ((pages & ~log.dropped_pages) == 0) return pages;

  entry.diff.pages &= ~log.dropped_pages;
  if (!may_share_bytes) {
    const std::byte* original_bytes = entry.diff.bytes.data();
    entry.diff = select_pages(entry.diff, kAllPages);
    if (entry.diff.bytes.data() == original_bytes) {
      entry.diff.bytes = Bytes::copy_from(entry.diff.bytes.get_view());
    }
  }
  // The entry itself stays until the next barrier, even if its pages are dropped.
  size_bytes_ += entry.diff.bytes.size() + kEntryOverheadSize;
  link_entry(log, std::move(entry));
  return pages & log.dropped_pages;
}

void DiffLog::link_entry(BlockLog& log, Entry entry) {
  const auto index = static_cast<uint32_t>(entries_.size());
  Entry& added = entries_.emplace_back(std::move(entry));
  const bool is_last =
      log.last_index != kNoIndex && entries_[log.last_index].version <= added.version;
  uint32_t* link = is_last ? &entries_[log.last_index].next_index : &log.first_index;
  while (*link != kNoIndex && entries_[*link].version <= added.version)
    link = &entries_[*link].next_index;
  added.next_index = std::exchange(*link, index);
  if (added.next_index == kNoIndex) log.last_index = index;
}

void DiffLog::drop_pages(BlockLog& log, PageMask pages) {
  log.dropped_pages |= pages;
  log.last_index = kNoIndex;
  for (uint32_t* link = &log.first_index; *link != kNoIndex;) {
    Entry& entry = entries_[*link];
    if ((entry.diff.pages &= ~pages) != 0) {
      log.last_index = *std::exchange(link, &entry.next_index);
      continue;
    }
    size_bytes_ -= std::exchange(entry.diff.bytes, {}).size();
    *link = entry.next_index;
  }
}

DiffLog::EntryList DiffLog::get_entries(BlockId block) const {
  const auto log = blocks_.find(block);
  return {entries_, log == blocks_.end() ? kNoIndex : log->second.first_index};
}

PageMask DiffLog::get_dropped_pages(BlockId block) const {
  const auto log = blocks_.find(block);
  return log == blocks_.end() ? 0 : log->second.dropped_pages;
}

void DiffLog::clear_entries() {
  blocks_.clear();
  // The next step usually needs the same capacity.
  if (entries_.size() < entries_.capacity() / 4) entries_ = std::vector<Entry>();
  entries_.clear();
  size_bytes_ = 0;
}

}  // namespace tidemark
