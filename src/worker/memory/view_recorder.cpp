#include "worker/memory/view_recorder.h"

#include <cstring>

#include "diff/page_codec.h"
#include "worker/memory/twin_store.h"

namespace tidemark {

const std::byte* ViewRecorder::get_contents(BlockId block, unsigned index) const {
  const BlockState& state = table_[block];
  const bool is_zero = (state.zero & ~state.get_dirty_pages() & get_page_bit(index)) != 0;
  return is_zero ? kZeroPage.data() : space_.get_alias(to_page(block, index));
}

void ViewRecorder::begin_installation(PageSet pages) {
  if (!log_.is_recording()) return;
  replaced_pages_ = pages.pages & table_[pages.block].resident;
  replaced_contents_.resize(kBlockSize);
  for_each_page(replaced_pages_, [&](unsigned index) {
    std::memcpy(&replaced_contents_[index * kPageSize], get_contents(pages.block, index),
                kPageSize);
  });
  if (const auto entry = encoded_pages_.find(pages.block); entry != encoded_pages_.end()) {
    entry->second.pages &= ~pages.pages;
  }
}

void ViewRecorder::end_installation(PageSet pages, PageMask valid_pages) {
  if (!log_.is_recording()) return;
  const BlockId block = pages.block;
  for_each_page(replaced_pages_, [&](unsigned index) {
    std::array<std::byte, kRecordCapacity> record;
    const size_t size = encode_masked_record(get_contents(block, index),
                                             &replaced_contents_[index * kPageSize], record.data());
    if (size == 0) return;
    log_.append_pages(InputKind::masked_page, {block, get_page_bit(index)}, {record.data(), size});
  });
  PageMask new_pages = pages.pages & ~replaced_pages_;
  new_pages &= ~(find_unchanged_pages({block, new_pages}) & valid_pages);
  const PageMask zero_pages = new_pages & table_[block].zero;
  log_.append_pages(InputKind::zero_pages, {block, zero_pages});
  for_each_page_range(block, new_pages & ~zero_pages, [&](PageRange run) {
    log_.append_pages(InputKind::whole_pages, {block, run.get_mask(block)},
                      {space_.get_alias(run.begin), run.size() * kPageSize});
  });
  log_.append_pages(InputKind::valid_pages, {block, valid_pages});
}

PageMask ViewRecorder::find_unchanged_pages(PageSet pages) {
  const auto entry = evicted_pages_.find(pages.block);
  if (entry == evicted_pages_.end()) return 0;
  EvictedPages& evicted = entry->second;
  const PageMask refetched_pages = evicted.pages & pages.pages;
  const PageMask unsaved_pages = evicted.unsaved_pages & refetched_pages;
  evicted.pages &= ~refetched_pages;
  evicted.unsaved_pages &= ~refetched_pages;
  PageMask changed_pages = 0;
  for_each_page(refetched_pages, [&](unsigned index) {
    if (hash_page(get_contents(pages.block, index)) == evicted.hashes[index]) return;
    changed_pages |= get_page_bit(index);
  });
  has_racy_refetch_ |= changed_pages != 0;
  return refetched_pages & ~changed_pages & ~unsaved_pages;
}

void ViewRecorder::record_removal(PageSet pages) {
  if (!log_.is_recording()) return;
  const PageMask valid_pages = pages.pages & table_[pages.block].valid;
  if (is_in_grant_) {
    record_invalidation({pages.block, valid_pages});
  } else if (valid_pages != 0) {
    HashedPages& evicted = evicted_pages_[pages.block];
    evicted.pages |= valid_pages;
    for_each_page(valid_pages, [&](unsigned index) {
      evicted.hashes[index] = hash_page(get_contents(pages.block, index));
    });
  }
  log_.append_pages(InputKind::dropped_pages, pages);
}

void ViewRecorder::store_hashes(PageSet pages, const BlockHashes& hashes) {
  if (!log_.is_recording() || pages.pages == 0) return;
  HashedPages& encoded = encoded_pages_[pages.block];
  encoded.pages |= pages.pages;
  for_each_page(pages.pages, [&](unsigned index) { encoded.hashes[index] = hashes[index]; });
}

void ViewRecorder::end_segment() {
  // Unlike clear(), these assignments keep a small segment independent of an earlier large one.
  if (!evicted_pages_.empty()) evicted_pages_ = EvictionTable();
  if (!retained_pages_.empty()) retained_pages_ = decltype(retained_pages_)();
}

void ViewRecorder::begin_grant(const LoggedGrant& grant, std::span<const BlockId> opened_blocks) {
  log_.append_value(InputKind::grant, grant);
  end_segment();
  is_in_grant_ = true;
  if (!log_.is_recording()) return;
  for (const BlockId block : opened_blocks) {
    if (const PageMask pages = table_[block].get_dirty_pages()) retained_pages_[block] = pages;
  }
}

OpenedBlock ViewRecorder::describe_block(BlockId block, PageMask hashed_pages) const {
  const BlockState& state = table_[block];
  OpenedBlock opened{block, state.opened, hashed_pages & (state.valid | state.get_dirty_pages())};
  const auto entry = encoded_pages_.find(block);
  const PageMask known_pages = entry == encoded_pages_.end() ? 0 : entry->second.pages;
  for_each_page(opened.hashed_pages, [&](unsigned index) {
    opened.hash += to_block_hash_term(index, (known_pages & get_page_bit(index)) != 0
                                                 ? entry->second.hashes[index]
                                                 : hash_page(get_contents(block, index)));
  });
  return opened;
}

void ViewRecorder::record_commit(const LoggedCommit& commit) {
  log_.append_value(InputKind::commit, commit);
  end_segment();
  if (!encoded_pages_.empty()) encoded_pages_ = HashTable();
  has_racy_refetch_ = false;
}

void ViewRecorder::record_checkpoint() {
  for (auto& [block, evicted] : evicted_pages_) evicted.unsaved_pages = evicted.pages;
}

}  // namespace tidemark
