// Finds the pages that have changed between two images of this process.
#pragma once

#include <cstdint>
#include <span>

#include "common/posix.h"

namespace tidemark {

// If two consecutive images have the same version of an address, its contents are the same too.
using PageVersion = uint64_t;
// Only the contents of such a page show whether it has changed.
constexpr PageVersion kUnknownVersion = 0;

// Images omit its tables. Only the constructor allocates.
class PageHashes {
 public:
  struct Entry {
    uintptr_t address : 56 = 0;
    bool is_zero : 1 = false;
    // The number of preceding images with the same contents, up to kStableImageCount.
    uint8_t repetition_count : 7 = 0;
    uint64_t hash = 0;
    PageVersion version = kUnknownVersion;
  };
  static constexpr uint8_t kStableImageCount = 2;

  // The pages of an image beyond the first `capacity` count as changed. Throws std::system_error.
  explicit PageHashes(size_t capacity);

  void begin_image();
  // Returns the previous image's entry, or null. `address` must not decrease within an image.
  const Entry* find_previous_entry(uintptr_t address) {
    while (!previous_.empty() && previous_[0].address < address) previous_ = previous_.subspan(1);
    return !previous_.empty() && previous_[0].address == address ? previous_.data() : nullptr;
  }
  // Adds a page of the current image, in ascending order.
  void add_entry(const Entry& entry) {
    if (entry.repetition_count == 0 && !entry.is_zero && image_count_ > 1) ++changed_page_count_;
    if (is_full()) return;
    current_ = {current_.data(), current_.size() + 1};
    current_.back() = entry;
  }

  // Of the current image, without zero pages. The count is 0 for the first one.
  size_t get_changed_page_count() const { return changed_page_count_; }
  bool is_full() const { return current_.size() == capacity_; }
  // It includes the current image.
  size_t get_image_count() const { return image_count_; }

 private:
  size_t capacity_;
  Mapping tables_;
  // The entries that find_previous_entry() has not passed yet.
  std::span<Entry> previous_;
  std::span<Entry> current_;
  size_t image_count_ = 0;
  size_t changed_page_count_ = 0;
};

}  // namespace tidemark
