#include "snapshot/part.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstring>

namespace tidemark {

bool contains_block(const BlockRanges& ranges, BlockId block) {
  const auto next = ranges.upper_bound(to_index(block));
  return next != ranges.begin() && to_index(block) < std::prev(next)->second;
}

Part::Part(const std::filesystem::path& directory, const PartDescription& description)
    : path_(directory / description.file_name) {
  // A spare's part is not needed.
  if (description.size_bytes == 0) return;
  const File file(path_, O_RDONLY);
  if (file.get_size() != description.size_bytes ||
      description.entry_count > description.size_bytes / kPageSize) {
    throw DamagedSnapshot(fmt::format("{} has {} bytes instead of {}", path_, file.get_size(),
                                      description.size_bytes));
  }
  std::vector<PartIndexEntry> index(description.entry_count);
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(index));
  file.read_bytes(description.size_bytes - bytes.size(), bytes);
  if (compute_snapshot_checksum(bytes) != description.index_checksum) {
    throw DamagedSnapshot(fmt::format("the index of {} does not match its checksum", path_));
  }
  uint64_t offset = 0;
  for (const PartIndexEntry& entry : index) {
    extents_.emplace(entry.block, Extent{offset, entry});
    offset += count_pages(entry.pages) * kPageSize;
  }
}

void Part::verify_pages() const {
  std::vector<std::byte> contents(kBlockSize);
  for (const auto& [block, extent] : extents_) {
    read_pages({BlockId{static_cast<uint32_t>(block)}, kAllPages}, contents.data());
  }
}

void Part::keep_open() {
  if (!extents_.empty()) open_file_.emplace(path_, O_RDONLY);
}

BlockRanges Part::list_blocks() const {
  BlockRanges ranges;
  for (const auto& [block, extent] : extents_) {
    const bool is_adjacent = !ranges.empty() && ranges.rbegin()->second == block;
    ranges[is_adjacent ? ranges.rbegin()->first : block] = block + 1;
  }
  return ranges;
}

PageMask Part::read_pages(PageSet pages, std::byte* block) const {
  const auto found = extents_.find(to_index(pages.block));
  if (found == extents_.end()) return 0;
  const auto& [offset, entry] = found->second;
  const PageMask stored_pages = entry.pages;
  if ((stored_pages & pages.pages) == 0) return 0;
  std::vector<std::byte> contents(count_pages(stored_pages) * kPageSize);
  if (open_file_) {
    open_file_->read_bytes(offset, contents);
  } else {
    File(path_, O_RDONLY).read_bytes(offset, contents);
  }
  if (compute_snapshot_checksum(contents) != entry.checksum) {
    throw DamagedSnapshot(
        fmt::format("{} does not match its checksum at offset {}", path_, offset));
  }
  for_each_page(stored_pages & pages.pages, [&](unsigned index) {
    const size_t stored_index = count_pages(stored_pages & get_page_range(0, index));
    std::memcpy(block + index * kPageSize, &contents[stored_index * kPageSize], kPageSize);
  });
  return stored_pages & pages.pages;
}

}  // namespace tidemark
