#include "protocol/types/home_map.h"

#include <algorithm>

#include "common/heap_regions.h"

namespace tidemark {
namespace {

constexpr uint64_t kBlocksPerHugePage = kHugePageSize / kBlockSize;

constexpr uint64_t kHeapStripePageCount = (uint64_t{4} << 20) / kPageSize;

uint64_t get_first_page(BlockId block) { return uint64_t{to_index(block)} * kPagesPerBlock; }

// The pages of `block` whose numbers are in [first_page, end_page).
PageMask clip_to_block(BlockId block, uint64_t first_page, uint64_t end_page) {
  const uint64_t base = get_first_page(block);
  const uint64_t first = std::clamp(first_page, base, base + kPagesPerBlock);
  const uint64_t end = std::clamp(end_page, first, base + kPagesPerBlock);
  return get_page_range(first - base, end - first);
}

}  // namespace

void count_placed_pages(const std::vector<uint64_t>& part_pages,
                        std::vector<MovedPageCounts>& counts) {
  for (size_t index = 0; index + 1 < part_pages.size(); ++index) {
    const uint64_t page_count = part_pages[index + 1] - part_pages[index];
    const uint64_t equal_count = part_pages.back() / counts.size();
    const uint64_t common_count = std::min(page_count, equal_count);
    counts[index].incoming_count += page_count - common_count;
    counts[index].outgoing_count += equal_count - common_count;
  }
}

BlockId Region::get_end_block() const {
  const uint64_t huge_page_count = (size + kHugePageSize - 1) / kHugePageSize;
  return BlockId{
      static_cast<uint32_t>(to_index(first_block) + huge_page_count * kBlocksPerHugePage)};
}

std::optional<Region> HomeMap::find_region(const std::string& name) const {
  const auto entry = region_blocks_.find(name);
  if (entry == region_blocks_.end()) return std::nullopt;
  return regions_.at(entry->second);
}

const Region* HomeMap::find_region(BlockId block) const {
  const auto next = regions_.upper_bound(block);
  if (next == regions_.begin()) return nullptr;
  const Region& region = std::prev(next)->second;
  return block < region.get_end_block() ? &region : nullptr;
}

std::vector<Region> HomeMap::get_regions() const {
  std::vector<Region> regions;
  regions.reserve(regions_.size());
  for (const auto& [block, region] : regions_) regions.push_back(region);
  return regions;
}

void HomeMap::add_region(const Region& region) {
  if (regions_.insert_or_assign(region.first_block, region).second) {
    ++region_version_;
    total_page_count_ += region.get_page_count();
    if (!is_charged_by_use(region.name)) charged_page_count_ += region.get_page_count();
  }
  region_blocks_[region.name] = region.first_block;
  reserve_blocks(region.get_end_block());
  next_creation_number_ = std::max(next_creation_number_, region.creation_number + 1);
}

void HomeMap::place_regions(const RegionPlacement& placement) {
  ++region_version_;
  for (const BlockId first_block : placement.regions) {
    const auto region = regions_.find(first_block);
    if (region == regions_.end()) continue;
    region->second.part_pages = placement.part_pages;
    region->second.row_size_bytes = placement.row_size_bytes;
  }
}

void HomeMap::remove_region(BlockId first_block) {
  const auto region = regions_.extract(first_block);
  if (!region) return;
  region_blocks_.erase(region.mapped().name);
  const uint64_t page_count = region.mapped().get_page_count();
  total_page_count_ -= page_count;
  if (!is_charged_by_use(region.mapped().name)) charged_page_count_ -= page_count;
  moved_pages_.remove_blocks({first_block, region.mapped().get_end_block()});
  retire_blocks({first_block, region.mapped().get_end_block()});
}

void HomeMap::retire_blocks(BlockRange blocks) {
  if (const auto next = retired_ranges_.extract(blocks.end)) blocks.end = next.mapped();
  const auto next = retired_ranges_.lower_bound(blocks.begin);
  if (next != retired_ranges_.begin() && std::prev(next)->second == blocks.begin)
    blocks.begin = std::prev(next)->first;
  retired_ranges_[blocks.begin] = blocks.end;
}

BlockRange HomeMap::find_freed_range(BlockId block) const {
  const auto next = regions_.upper_bound(block);
  return {next == regions_.begin() ? BlockId{0} : std::prev(next)->second.get_end_block(),
          next == regions_.end() ? end_block_ : next->first};
}

std::vector<HomePages> HomeMap::split_by_home(PageSet pages) const {
  std::vector<HomePages> groups;
  const Region* found = pages.pages == 0 ? nullptr : find_region(pages.block);
  if (found == nullptr) return groups;
  const Region& region = *found;
  const uint64_t region_start = get_first_page(region.first_block);
  const uint64_t page_count = region.get_page_count();
  PageMask remaining =
      pages.pages & clip_to_block(pages.block, region_start, region_start + page_count);

  if (const HomeTable::BlockHomes* moved = moved_pages_.find_block(pages.block)) {
    moved->group_pages(remaining, groups);
    remaining &= ~moved->pages;
  }

  while (remaining != 0) {
    const uint64_t page = get_first_page(pages.block) + std::countr_zero(remaining);
    const Run part = find_initial_run(region, page);
    const PageMask part_pages = clip_to_block(pages.block, page, part.end_page);
    add_home_pages(groups, part.home, remaining & part_pages);
    remaining &= ~part_pages;
  }
  return groups;
}

HomeMap::Run HomeMap::find_initial_run(const Region& region, uint64_t page) const {
  const uint64_t region_start = get_first_page(region.first_block);
  if (const std::vector<uint64_t>& parts = region.part_pages; !parts.empty()) {
    const auto end = std::upper_bound(parts.begin(), parts.end() - 1, page - region_start);
    return {region_start + *end, ShardId{static_cast<uint32_t>(end - parts.begin() - 1)}};
  }
  const uint64_t page_count = region.get_page_count();
  // Regions with fewer pages than ranks would otherwise all start at shard 0.
  const uint64_t rotation =
      page_count < worker_count_ ? to_index(region.first_block) / kBlocksPerHugePage : 0;
  const uint64_t part = (page - region_start) * worker_count_ / page_count;
  const uint64_t part_end = ((part + 1) * page_count + worker_count_ - 1) / worker_count_;
  Run run{region_start + part_end};
  // One rank may allocate the data of all ranks from its arena, which need not fit on one node.
  uint64_t stripe = 0;
  if (is_charged_by_use(region.name)) {
    const uint64_t part_start =
        region_start + (part * page_count + worker_count_ - 1) / worker_count_;
    stripe = (page - part_start) / kHeapStripePageCount;
    run.end_page = std::min(run.end_page, part_start + (stripe + 1) * kHeapStripePageCount);
  }
  run.home = ShardId{static_cast<uint32_t>((part + rotation + stripe) % worker_count_)};
  return run;
}

void HomeMap::split_diff(const BlockDiff& diff, std::vector<HomeDiff>& parts) const {
  for (const HomePages& group : split_by_home({diff.block, diff.pages})) {
    parts.push_back({group.home, select_pages(diff, group.pages)});
  }
}

PageMask HomeMap::get_pages_at_home(PageSet pages, ShardId home) const {
  for (const HomePages& group : split_by_home(pages)) {
    if (group.home == home) return group.pages;
  }
  return 0;
}

PageMask HomeMap::get_pages_at_homes(BlockId block, const HomeTable::BlockHomes& homes) const {
  const HomeTable::BlockHomes* moved = moved_pages_.find_block(block);
  const PageMask moved_pages = moved == nullptr ? 0 : moved->pages & homes.pages;
  PageMask matching_pages = 0;
  for_each_page(moved_pages, [&](unsigned index) {
    if (moved->get_home(index) == homes.get_home(index)) matching_pages |= get_page_bit(index);
  });
  const std::vector<HomePages> groups = split_by_home({block, homes.pages & ~moved_pages});
  homes.for_each_part([&](PageMask pages, ShardId home) {
    const auto group = std::ranges::find(groups, home, &HomePages::home);
    if (group != groups.end()) matching_pages |= pages & group->pages;
  });
  return matching_pages;
}

PageMask HomeMap::get_unmoved_pages(PageSet pages) const {
  const HomeTable::BlockHomes* moved = moved_pages_.find_block(pages.block);
  return moved == nullptr ? pages.pages : pages.pages & ~moved->pages;
}

std::vector<MovedPageCounts> HomeMap::count_moved_pages() const {
  std::vector<MovedPageCounts> counts(worker_count_);
  for (const auto& [block, region] : regions_) count_placed_pages(region.part_pages, counts);
  Run initial;
  // The calls ascend.
  const auto count_moves = [&](uint64_t page, uint64_t end_page, ShardId home) {
    while (page < end_page) {
      if (page >= initial.end_page) {
        initial = find_initial_run(*find_region(static_cast<BlockId>(page / kPagesPerBlock)), page);
      }
      const uint64_t page_count = std::min(end_page, initial.end_page) - page;
      page += page_count;
      if (home == initial.home) continue;
      counts[to_index(home)].incoming_count += page_count;
      counts[to_index(initial.home)].outgoing_count += page_count;
    }
  };
  moved_pages_.for_each_range([&](BlockRange blocks, const HomeTable::BlockHomes& moved) {
    // All ranks wait for this count, so a strip must not cost time for each of its pages.
    if (moved.pages == kAllPages && moved.homes.size() == 1) {
      return count_moves(get_first_page(blocks.begin), get_first_page(blocks.end),
                         moved.get_home(0));
    }
    for (BlockId block = blocks.begin; block < blocks.end; block = get_next(block)) {
      for_each_page(moved.pages, [&](unsigned index) {
        const uint64_t page = get_first_page(block) + index;
        count_moves(page, page + 1, moved.get_home(index));
      });
    }
  });
  return counts;
}

HomeMap HomeMap::create_update(uint64_t move_count) const {
  if (move_count != move_count_) return *this;
  HomeMap update(worker_count_);
  update.end_block_ = end_block_;
  update.region_version_ = region_version_;
  update.next_creation_number_ = next_creation_number_;
  update.move_count_ = move_count_;
  update.total_page_count_ = total_page_count_;
  update.charged_page_count_ = charged_page_count_;
  update.regions_ = regions_;
  update.region_blocks_ = region_blocks_;
  update.retired_ranges_ = retired_ranges_;
  return update;
}

void HomeMap::apply_update(HomeMap update) {
  if (update.move_count_ == move_count_) update.moved_pages_ = std::move(moved_pages_);
  *this = std::move(update);
}

void HomeMap::move_homes(const HomeTable& moves) {
  ++move_count_;
  moved_pages_.merge_table(moves);
}

}  // namespace tidemark
