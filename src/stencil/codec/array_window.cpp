#include "stencil/codec/array_window.h"

#include <algorithm>
#include <tuple>

#include "common/check.h"

namespace tidemark {
namespace {

alignas(64) constexpr PageBuffer kAbsentPage{};

}  // namespace

ArrayWindow::ArrayWindow(uint32_t first_offset)
    : first_offset_(first_offset), block_table_(size_t{kMaxWindowArrayCount} * kWindowBlockCount) {}

ArrayWindow::BlockVersions& ArrayWindow::add_block(ArrayBlock location) {
  TIDEMARK_CHECK(contains_block(location));
  array_count_ = std::max(array_count_, location.array + 1U);
  return block_table_[get_table_index(location)];
}

std::byte* ArrayWindow::allocate_block() {
  return owned_blocks_.emplace_back(std::make_unique_for_overwrite<BlockBuffer>())->bytes.data();
}

bool ArrayWindow::has_offset(uint32_t offset) const {
  for (ArrayBlock location{0, offset}; contains_block(location); ++location.array) {
    if (block_table_[get_table_index(location)].committed.pages != 0) return true;
  }
  return false;
}

void ArrayWindow::add_committed_pages(ArrayBlock location, PageMask pages, const std::byte* block) {
  add_block(location).committed = {pages, block};
}

void ArrayWindow::copy_committed_pages() {
  for (BlockVersions& versions : block_table_) {
    if (versions.committed.pages == 0) continue;
    std::byte* copy = allocate_block();
    for_each_run(versions.committed.pages, [&](unsigned first, unsigned count) {
      std::copy_n(versions.committed.block + first * kPageSize, count * kPageSize,
                  copy + first * kPageSize);
    });
    versions.committed.block = copy;
  }
}

std::byte* ArrayWindow::allocate_new_pages(ArrayBlock location, PageMask pages) {
  std::byte* block = allocate_block();
  add_block(location).changed = {pages, block};
  return block;
}

void ArrayWindow::apply_diff(const WindowDiff& diff) {
  std::byte* block = allocate_new_pages(diff.location, diff.diff.pages);
  for_each_page(diff.diff.pages, [&](unsigned index) {
    std::copy_n(get_page({diff.location.array}, diff.location.get_page_index(index)), kPageSize,
                block + index * kPageSize);
  });
  // A malformed record leaves its page unchanged, so the decoder will not reproduce that record.
  std::ignore = tidemark::apply_diff(diff.diff, block);
}

std::vector<int64_t> ArrayWindow::list_changed_pages(uint8_t array) const {
  std::vector<int64_t> pages;
  for (ArrayBlock location{array, first_offset_}; contains_block(location); ++location.offset) {
    for_each_page(block_table_[get_table_index(location)].changed.pages,
                  [&](unsigned index) { pages.push_back(location.get_page_index(index)); });
  }
  return pages;
}

const std::byte* ArrayWindow::get_page(ArrayInput input, int64_t page_index) const {
  const ArrayBlock location{input.array, static_cast<uint32_t>(page_index / kPagesPerBlock)};
  if (page_index < 0 || !contains_block(location)) return kAbsentPage.data();
  const auto& [committed, changed] = block_table_[get_table_index(location)];
  const auto index = static_cast<unsigned>(page_index % kPagesPerBlock);
  const PageMask page = get_page_bit(index);
  const BlockVersion& version = input.is_new && (changed.pages & page) != 0 ? changed : committed;
  return (version.pages & page) != 0 ? version.block + index * kPageSize : kAbsentPage.data();
}

const std::byte* ArrayWindow::read_bytes(ArrayInput input, int64_t offset,
                                         PageBuffer& buffer) const {
  const auto skipped_size = static_cast<int64_t>(static_cast<uint64_t>(offset) % kPageSize);
  const int64_t page_index = (offset - skipped_size) / static_cast<int64_t>(kPageSize);
  const std::byte* first = get_page(input, page_index);
  if (skipped_size == 0) return first;
  const std::byte* second = get_page(input, page_index + 1);
  if (first != kAbsentPage.data() && second == first + kPageSize) return first + skipped_size;
  std::copy_n(second, skipped_size,
              std::copy(first + skipped_size, first + kPageSize, buffer.data()));
  return buffer.data();
}

}  // namespace tidemark
