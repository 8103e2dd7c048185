#include "protocol/types/page_image.h"

#include <array>
#include <cstring>
#include <vector>

#include "common/check.h"

namespace tidemark {
namespace {

alignas(64) constexpr std::array<std::byte, kPageSize> kZeroPage{};

}  // namespace

void copy_pages(std::byte* target_block, const std::byte* source_block, PageMask pages) {
  for_each_run(pages, [&](unsigned first, unsigned count) {
    std::memcpy(target_block + first * kPageSize, source_block + first * kPageSize,
                count * kPageSize);
  });
}

std::span<std::byte> get_scratch_buffer() {
  thread_local std::vector<std::byte> buffer(kMaxBlockDiffSize);
  return buffer;
}

PageImage encode_image(PageSet pages, const std::byte* block) {
  const std::span<std::byte> scratch = get_scratch_buffer();
  BlockDiffWriter writer(scratch);
  for_each_page(pages.pages, [&](unsigned index) {
    writer.add_delta(index, block + index * kPageSize, kZeroPage.data(), DeltaEffort::fastest);
  });
  PageImage image{pages.pages, {pages.block, writer.get_pages()}};
  image.contents.bytes = Bytes::copy_from(scratch.first(writer.finish()));
  return image;
}

PageImage read_image(PageStore& store, Area area, PageSet pages, PageMask stored_pages) {
  stored_pages &= pages.pages;
  if (stored_pages == 0) return {pages.pages, {pages.block}};
  PageImage image = encode_image({pages.block, stored_pages}, store.get_block(area, pages.block));
  image.pages = pages.pages;
  return image;
}

void write_image(PageStore& store, Area area, const PageImage& image, PageMask pages) {
  pages &= image.pages;
  if (pages == 0) return;
  std::byte* scratch = get_scratch_buffer().data();
  for_each_page(pages,
                [&](unsigned index) { std::memset(scratch + index * kPageSize, 0, kPageSize); });
  BlockDiff contents = image.contents;
  contents.pages &= pages;
  if (contents.pages != 0) TIDEMARK_CHECK(apply_diff(contents, scratch));
  copy_pages(store.get_block(area, contents.block), scratch, pages);
}

PageMask apply_diffs(std::span<const BlockDiff> diffs, std::byte* block, PageMask buffered_pages) {
  PageMask mismatched = 0;
  const auto apply_to_pages = [&](PageMask pages, std::byte* target) {
    for (const BlockDiff& diff : diffs) {
      if ((diff.pages & pages) == 0) continue;
      BlockDiff part{diff.block, diff.pages & pages, diff.bytes};
      mismatched |= find_base_mismatches(part, target);
      if ((part.pages & mismatched) != 0) {
        part.pages &= ~(mismatched & (get_delta_pages(part) | get_checked_pages(part)));
      }
      TIDEMARK_CHECK(apply_diff(part, target));
    }
  };
  apply_to_pages(~buffered_pages, block);
  std::byte* scratch = get_scratch_buffer().data();
  copy_pages(scratch, block, buffered_pages);
  apply_to_pages(buffered_pages, scratch);
  copy_pages(block, scratch, buffered_pages);
  return mismatched;
}

void unpin_pages(PageStore& store, PageSet pages) {
  const PageMask pinned = store.get_pinned_pages(pages.block);
  if ((pinned & pages.pages) == 0) return;
  const std::byte* replica = store.get_block(Area::replica, pages.block);
  copy_pages(store.get_block(Area::twin, pages.block), replica, pinned & pages.pages);
  store.set_pinned_pages(pages.block, pinned & ~pages.pages);
}

}  // namespace tidemark
