// Logs each change that the library makes to the worker's view of shared memory, and hashes the
// pages that the program may have written.
#pragma once

#include <unordered_map>

#include "worker/memory/address_space.h"
#include "worker/memory/input_log.h"

namespace tidemark {

using BlockHashes = std::array<uint64_t, kPagesPerBlock>;

// It does nothing unless the log is recording. The constructor's arguments must outlive it. Guarded
// by the worker's mutex.
class ViewRecorder {
 public:
  ViewRecorder(const PageTable& table, const AddressSpace& space, InputLog& log)
      : table_(table), space_(space), log_(log) {}

  // These enclose a change of the contents of `pages`, of which `valid_pages` became valid.
  void begin_installation(PageSet pages);
  void end_installation(PageSet pages, PageMask valid_pages);
  void record_invalidation(PageSet pages) { log_.append_pages(InputKind::invalid_pages, pages); }
  // Precedes the removal of `pages`.
  void record_removal(PageSet pages);
  // Stores hash_page() of `pages` as they were encoded, which saves hashing them at the commit.
  void store_hashes(PageSet pages, const BlockHashes& hashes);
  // The program has written `pages` since they were encoded.
  void forget_hashes(PageSet pages) {
    const auto entry = encoded_pages_.find(pages.block);
    if (entry != encoded_pages_.end()) entry->second.pages &= ~pages.pages;
  }

  // These enclose the page changes of a grant, which precede all accesses of its segment.
  void begin_grant(const LoggedGrant& grant, std::span<const BlockId> opened_blocks);
  void end_grant() { is_in_grant_ = false; }
  // `hashed_pages` are opened. Those that have left the view are omitted.
  OpenedBlock describe_block(BlockId block, PageMask hashed_pages) const;
  void record_commit(const LoggedCommit& commit);
  // A replay may start at this point, with only the pages that are resident now.
  void record_checkpoint();

  // Returns whether, since the last commit, an evicted page has returned within the same segment
  // with other contents. A replay sees only the later contents, which matters if the program read
  // the changed bytes without synchronization.
  bool has_racy_refetch() const { return has_racy_refetch_; }
  // These pages were dirty at the start of the segment, and must not be evicted before its end. A
  // replay would apply their later contents at that start, over the program's uncommitted writes.
  PageMask get_retained_pages(BlockId block) const {
    const auto entry = retained_pages_.find(block);
    return entry == retained_pages_.end() ? 0 : entry->second;
  }

  void free_buffer() { std::exchange(replaced_contents_, {}); }

 private:
  struct HashedPages {
    PageMask pages = 0;
    BlockHashes hashes;
  };
  struct EvictedPages : HashedPages {
    // These left before a checkpoint, whose replay therefore lacks their contents.
    PageMask unsaved_pages = 0;
  };
  using HashTable = std::unordered_map<BlockId, HashedPages>;
  using EvictionTable = std::unordered_map<BlockId, EvictedPages>;

  // Does not touch a zero page, which may be a hole.
  const std::byte* get_contents(BlockId block, unsigned index) const;
  // Returns those of the refetched `pages` that every replay still has with these contents.
  PageMask find_unchanged_pages(PageSet pages);
  void end_segment();

  const PageTable& table_;
  const AddressSpace& space_;
  InputLog& log_;
  // The pages of the current installation that were resident, and their earlier contents.
  PageMask replaced_pages_ = 0;
  std::vector<std::byte> replaced_contents_;
  // The pages that were encoded in this interval, and that the library has not changed since.
  HashTable encoded_pages_;
  // The valid pages that were evicted in this segment.
  EvictionTable evicted_pages_;
  std::unordered_map<BlockId, PageMask> retained_pages_;
  bool is_in_grant_ = false;
  bool has_racy_refetch_ = false;
};

}  // namespace tidemark
