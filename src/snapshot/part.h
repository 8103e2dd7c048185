#pragma once

#include <map>

#include "snapshot/file.h"
#include "snapshot/format.h"

namespace tidemark {

// The ends of disjoint ranges of blocks, by their first blocks.
using BlockRanges = std::map<uint64_t, uint64_t>;

bool contains_block(const BlockRanges& ranges, BlockId block);

// Reads one node's pages of a snapshot. Thread-safe. Throws DamagedSnapshot or another
// std::exception.
class Part {
 public:
  // Verifies the size and the index. Pages are verified when read.
  Part(const std::filesystem::path& directory, const PartDescription& description);

  // Reads all pages, and compares their checksums.
  void verify_pages() const;
  // Reads then use one descriptor, and so survive the removal of the file.
  void keep_open();
  BlockRanges list_blocks() const;
  // Copies those of `pages` that are stored to their offsets in `block`, and returns them.
  PageMask read_pages(PageSet pages, std::byte* block) const;

 private:
  struct Extent {
    uint64_t offset = 0;
    PartIndexEntry entry;
  };

  std::string path_;
  std::optional<File> open_file_;
  std::map<uint64_t, Extent> extents_;
};

}  // namespace tidemark
