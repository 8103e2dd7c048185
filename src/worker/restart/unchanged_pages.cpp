#include "worker/restart/unchanged_pages.h"

#include <cstring>

namespace tidemark {
namespace {

// A sum over the words, so that a change of some words has the same effect whatever the others are.
// Each term is the finalizer of SplitMix64, which is a bijection.
uint64_t compute_fingerprint(const std::byte* page) {
  uint64_t sum = 0;
  for (size_t offset = 0; offset < kPageSize; offset += sizeof sum) {
    uint64_t word = 0;
    std::memcpy(&word, page + offset, sizeof word);
    word += offset * 0x9e3779b97f4a7c15;
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    sum += word ^ (word >> 31);
  }
  return sum;
}

}  // namespace

void UnchangedPages::record_write_access(PageSet pages) {
  if (pages.pages == 0) return;
  Block& block = blocks_[pages.block];
  for_each_page(pages.pages & block.watched & ~block.exposed, [&](unsigned index) {
    const size_t page = to_page(pages.block, index);
    fingerprints_[page] = compute_fingerprint(space_.get_alias(page));
  });
  block.exposed |= pages.pages;
}

void UnchangedPages::adjust_fingerprint(size_t page, int sign) {
  const auto entry = fingerprints_.find(page);
  if (entry != fingerprints_.end())
    entry->second += static_cast<uint64_t>(sign) * compute_fingerprint(space_.get_alias(page));
}

void UnchangedPages::verify_pages(PageSet pages) {
  const auto block = blocks_.find(pages.block);
  if (block == blocks_.end()) return;
  for_each_page(pages.pages & block->second.exposed, [&](unsigned index) {
    const size_t page = to_page(pages.block, index);
    const auto entry = fingerprints_.extract(page);
    if (!entry || entry.mapped() != compute_fingerprint(space_.get_alias(page)))
      throw UnrecordedStore(page);
  });
  block->second.exposed &= ~pages.pages;
}

void UnchangedPages::end_interval() {
  // Unlike clear(), these assignments keep a small interval independent of an earlier large one.
  if (!blocks_.empty()) blocks_ = decltype(blocks_)();
  if (!fingerprints_.empty()) fingerprints_ = decltype(fingerprints_)();
}

}  // namespace tidemark
