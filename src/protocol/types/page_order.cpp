#include "protocol/types/page_order.h"

#include <numeric>

namespace tidemark {

static_assert(PageOrder::kBandBlockCount * kPagesPerBlock <= UINT16_MAX);

BlockRange PageOrder::get_band(BlockId block) const {
  const uint32_t begin =
      to_index(block) - (to_index(block) - to_index(blocks_.begin)) % kBandBlockCount;
  return {BlockId{begin}, std::min(BlockId{begin + kBandBlockCount}, blocks_.end)};
}

PageOrders::PageOrders(const std::vector<Region>& regions) {
  for (const Region& region : regions) add_region(region);
}

void PageOrders::add_region(const Region& region) {
  const auto block_count = static_cast<uint32_t>(region.get_page_count() / kPagesPerBlock);
  if (region.row_size_bytes == 0 || block_count == 0) return;
  const BlockId end_block{to_index(region.first_block) + block_count};
  if (orders_.contains(end_block)) return;
  PageOrder order;
  order.blocks_ = {region.first_block, end_block};
  order.whole_band_ =
      get_table(region.row_size_bytes, std::min(block_count, PageOrder::kBandBlockCount));
  order.last_band_ = get_table(region.row_size_bytes, block_count % PageOrder::kBandBlockCount);
  orders_.emplace(end_block, std::move(order));
}

void PageOrders::remove_region(BlockId first_block) {
  const PageOrder* order = find_order(first_block);
  if (order == nullptr) return;
  orders_.erase(BlockId{order->blocks_.end});
  std::erase_if(tables_, [](const auto& entry) { return entry.second.expired(); });
}

std::shared_ptr<const PageOrder::Table> PageOrders::get_table(uint64_t row_size_bytes,
                                                              uint32_t block_count) {
  std::weak_ptr<const PageOrder::Table>& entry = tables_[{row_size_bytes, block_count}];
  if (auto table = entry.lock()) return table;
  const auto table = std::make_shared<PageOrder::Table>();
  std::vector<uint16_t>& view_pages = (*table)[to_index(Numbering::view)];
  std::vector<uint16_t>& node_pages = (*table)[to_index(Numbering::node)];
  view_pages.resize(size_t{block_count} * kPagesPerBlock);
  node_pages.resize(view_pages.size());
  std::iota(view_pages.begin(), view_pages.end(), 0);
  std::ranges::stable_sort(view_pages, {},
                           [=](uint64_t page) { return page * kPageSize % row_size_bytes; });
  // A sweep over the rows then ascends within each node block.
  for (auto block = view_pages.begin(); block != view_pages.end(); block += kPagesPerBlock)
    std::sort(block, block + kPagesPerBlock);
  for (size_t page = 0; page < view_pages.size(); ++page)
    node_pages[view_pages[page]] = static_cast<uint16_t>(page);
  entry = table;
  return table;
}

}  // namespace tidemark
