#include "restart/image/page_hashes.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidemark {

PageHashes::PageHashes(size_t capacity)
    : capacity_(capacity),
      tables_(2 * capacity * sizeof(Entry), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS) {}

void PageHashes::begin_image() {
  previous_ = current_;
  current_ = {reinterpret_cast<Entry*>(tables_.data()) + image_count_++ % 2 * capacity_, 0};
  changed_size_bytes_ = 0;
}

bool PageHashes::add_page(uintptr_t address, std::span<const std::byte> contents) {
  const uint64_t hash = XXH3_64bits(contents.data(), contents.size());
  if (!is_full()) {
    current_ = {current_.data(), current_.size() + 1};
    current_.back() = {address, hash};
  }
  while (!previous_.empty() && previous_[0].address < address) previous_ = previous_.subspan(1);
  const bool is_unchanged =
      !previous_.empty() && previous_[0].address == address && previous_[0].hash == hash;
  if (!is_unchanged && image_count_ > 1) changed_size_bytes_ += contents.size();
  return is_unchanged;
}

}  // namespace tidemark
