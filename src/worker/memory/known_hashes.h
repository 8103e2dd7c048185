// The hashes of pages that the library itself has written, taken while they were in the cache.
#pragma once

#include <unordered_map>

#include "worker/memory/view_recorder.h"

namespace tidemark {

struct KnownHash {
  const std::byte* page_address = nullptr;
  // The result of hash_page().
  uint64_t hash = 0;
};

// Guarded by the worker's mutex. A wrong hash could fail a replay, but not pass wrong contents.
class KnownHashes {
 public:
  // Replaces an earlier hash of `page`.
  void add_hash(size_t page, uint64_t hash) {
    Block& block = blocks_[to_block(page)];
    block.pages |= to_page_bit(page);
    block.hashes[page % kPagesPerBlock] = hash;
  }
  // Saves `recorder` from hashing the known ones of `pages`.
  void store_hashes(PageSet pages, ViewRecorder& recorder) const {
    const auto entry = blocks_.find(pages.block);
    if (entry == blocks_.end()) return;
    recorder.store_hashes({pages.block, pages.pages & entry->second.pages}, entry->second.hashes);
  }
  void clear_hashes() {
    if (!blocks_.empty()) blocks_ = decltype(blocks_)();
  }

 private:
  struct Block {
    PageMask pages = 0;
    BlockHashes hashes{};
  };

  std::unordered_map<BlockId, Block> blocks_;
};

}  // namespace tidemark
