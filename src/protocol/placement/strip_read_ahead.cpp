#include "protocol/placement/strip_read_ahead.h"

#include <algorithm>

namespace tidemark {
namespace {

// Without it, a halo row would take a round trip for each few pages.
constexpr uint32_t kHaloBlockCount = 1;

}  // namespace

FetchRequest limit_read_ahead(const HomeMap& map, Rank rank, FetchRequest request) {
  const auto get_required_pages = [](const FetchRequest::Item& item) {
    return item.pages & ~item.optional_pages;
  };
  const auto required = std::ranges::find_if(request.items, get_required_pages);
  const Region* region =
      required == request.items.end() ? nullptr : map.find_region(required->block);
  if (region == nullptr || region->part_pages.empty()) return request;
  const auto get_distance = [&](BlockId block) {
    const uint64_t offset = to_index(region->first_block);
    const uint64_t first = offset + region->part_pages[to_index(rank)] / kPagesPerBlock;
    const uint64_t last = offset + region->part_pages[to_index(rank) + 1] / kPagesPerBlock;
    const uint64_t index = to_index(block);
    return std::max(index, last) - last + first - std::min(index, first);
  };
  if (get_distance(required->block) > kHaloBlockCount) return request;
  const auto is_distant = [&](const FetchRequest::Item& item) {
    return get_distance(item.block) > kHaloBlockCount;
  };
  std::erase_if(request.items, [&](const FetchRequest::Item& item) {
    return is_distant(item) && get_required_pages(item) == 0;
  });
  std::erase_if(request.prefetched_items, is_distant);
  return request;
}

}  // namespace tidemark
