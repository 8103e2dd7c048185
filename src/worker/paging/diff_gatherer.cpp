#include "worker/paging/diff_gatherer.h"

#include <cstring>

namespace tidemark {
namespace {

// A flush follows at either limit. They hold a few bands of each array that a sweep writes, so few
// node blocks get two stages.
constexpr size_t kMaxSizeBytes = size_t{4} << 20;
constexpr size_t kMaxPageCount = 8192;

}  // namespace

void DiffGatherer::add_records(const PageOrder& order, PageSet compared_pages, EncodedDiff encoded,
                               EncodedDiff checked) {
  if (!buffer_) buffer_.emplace(ChunkedMapping::Layout{1, kMaxSizeBytes + 2 * kMaxBlockDiffSize});
  for_each_page(compared_pages.pages, [&](unsigned index) {
    pages_.push_back({static_cast<uint32_t>(
        order.translate_page(compared_pages.block, index, Numbering::node))});
  });
  const std::span<ComparedPage> pages = std::span(pages_).last(count_pages(compared_pages.pages));
  store_records(encoded, compared_pages.pages, pages, &ComparedPage::encoded);
  store_records(checked, compared_pages.pages, pages, &ComparedPage::checked);
  if (pages_.size() >= kMaxPageCount ||
      used_size_ >= std::min(kMaxSizeBytes, context_.get_max_window_page_count() * kPageSize)) {
    flush_records();
  }
}

void DiffGatherer::store_records(EncodedDiff& encoded, PageMask compared_pages,
                                 std::span<ComparedPage> pages,
                                 StoredRecord ComparedPage::*record) {
  if (encoded.diff.pages == 0) return;
  StagingArena& arena = context_.channel.get_arena();
  const RecordIndex records(encoded.get_bytes(arena));
  records.for_each_record(encoded.diff.pages, [&](unsigned index, const Record& source) {
    pages[count_pages(compared_pages & get_page_range(0, index))].*record = {
        static_cast<uint32_t>(used_size_), static_cast<uint16_t>(source.bytes.size()), source.kind};
    std::memcpy(buffer_->get_chunk(0) + used_size_, source.bytes.data(), source.bytes.size());
    used_size_ += source.bytes.size();
  });
  restrict_diff(encoded, 0, arena);
}

EncodedDiff DiffGatherer::build_diff(std::span<const ComparedPage> pages,
                                     StoredRecord ComparedPage::*record) {
  const BlockId block = to_block(pages.front().node_page);
  const std::span<std::byte> output = reserve_diffs(writer_, 1);
  RecordIndexWriter index;
  for (const ComparedPage& page : pages) {
    const auto [offset, size, kind] = page.*record;
    if (size == 0) continue;
    std::memcpy(&output[index.get_records_size()], buffer_->get_chunk(0) + offset, size);
    index.add_entry(page.node_page % kPagesPerBlock, kind, size);
  }
  if (index.get_pages() == 0) return {{block}};
  return retain_diff({block, index.get_pages()}, output.first(index.write_index(output.data())),
                     writer_);
}

void DiffGatherer::flush_records() {
  // The latest comparison of a page supersedes the others.
  std::ranges::reverse(pages_);
  std::ranges::stable_sort(pages_, {}, &ComparedPage::node_page);
  const auto is_same_page = [](const ComparedPage& first, const ComparedPage& second) {
    return first.node_page == second.node_page;
  };
  pages_.erase(std::unique(pages_.begin(), pages_.end(), is_same_page), pages_.end());
  for (auto end = pages_.begin(); end != pages_.end();) {
    const auto begin = end;
    PageMask compared_pages = 0;
    for (; end != pages_.end() && to_block(end->node_page) == to_block(begin->node_page); ++end)
      compared_pages |= to_page_bit(end->node_page);
    auto [diff, range] = build_diff({begin, end}, &ComparedPage::encoded);
    auto [checked_diff, checked_range] = build_diff({begin, end}, &ComparedPage::checked);
    context_.channel.queue_request(
        StageRequest{compared_pages, std::move(diff), std::move(checked_diff)}, range,
        checked_range);
  }
  pages_.clear();
  used_size_ = 0;
}

}  // namespace tidemark
