// Finds the pages that have changed between two images of this process.
#pragma once

#include <cstdint>
#include <span>

#include "common/posix.h"

namespace tidemark {

// Images omit its tables. Only the constructor allocates.
class PageHashes {
 public:
  // The pages of an image beyond the first `capacity` count as changed. Throws std::system_error.
  explicit PageHashes(size_t capacity);

  void begin_image();
  // Adds a page of the current image, in ascending order of `address`. Returns whether the previous
  // image has the same `contents` there.
  bool add_page(uintptr_t address, std::span<const std::byte> contents);

  // Of the current image. The size is 0 for the first one.
  uint64_t get_changed_size_bytes() const { return changed_size_bytes_; }
  bool is_full() const { return current_.size() == capacity_; }

 private:
  struct Entry {
    uintptr_t address;
    uint64_t hash;
  };

  size_t capacity_;
  Mapping tables_;
  // The entries that add_page() has not passed yet.
  std::span<Entry> previous_;
  std::span<Entry> current_;
  size_t image_count_ = 0;
  uint64_t changed_size_bytes_ = 0;
};

}  // namespace tidemark
