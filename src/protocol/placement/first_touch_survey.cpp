#include "protocol/placement/first_touch_survey.h"

#include <algorithm>

#include "common/heap_regions.h"

namespace tidemark {
namespace {

// Ticks of the ReplayHost without the first touch of a further rank, which may never follow.
constexpr unsigned kTimeoutTickCount = 5;
// A rank may first read a halo of up to this fraction of a part.
constexpr uint64_t kHaloDivisor = 16;

}  // namespace

std::vector<uint64_t> infer_part_pages(const std::map<Rank, uint64_t>& first_pages,
                                       uint32_t worker_count, uint64_t page_count,
                                       unsigned max_imbalance) {
  const uint64_t equal_count = page_count / worker_count;
  const uint64_t halo_count = equal_count / kHaloDivisor;
  const auto get_equal_start = [&](uint32_t index) {
    return (index * page_count + worker_count - 1) / worker_count;
  };
  // Whether each first page is among the first `count` pages of its equal part, or in their halo.
  const auto fit_equal_parts = [&](uint64_t count) {
    return std::ranges::all_of(first_pages, [&](const auto& entry) {
      const uint64_t start = get_equal_start(to_index(entry.first));
      return entry.second + halo_count >= start && entry.second <= start + count + halo_count;
    });
  };
  if (2 * first_pages.size() < worker_count) return {};
  std::vector<uint64_t> part_pages{0};
  if (first_pages.size() == worker_count && fit_equal_parts(0)) {
    for (uint32_t index = 1; index <= worker_count; ++index)
      part_pages.push_back(get_equal_start(index));
    return part_pages;
  }
  // Threads and descending loops begin anywhere in a strip, so these pages show no displacement.
  if (fit_equal_parts(equal_count)) return {};
  std::map<Rank, uint64_t> bounds = first_pages;
  bounds.erase(Rank{0});
  bounds[Rank{worker_count}] = page_count;
  for (const auto& [rank, page] : bounds) {
    const uint64_t begin = part_pages.back();
    const uint64_t total_count = std::max(page, begin) - begin;
    const uint64_t part_count = to_index(rank) + 1 - part_pages.size();
    if (total_count / part_count > equal_count * max_imbalance ||
        total_count / part_count < equal_count / max_imbalance) {
      return {};
    }
    for (uint64_t index = 1; index <= part_count; ++index)
      part_pages.push_back(begin + total_count * index / part_count);
  }
  return part_pages;
}

uint64_t infer_row_size(std::vector<RowPattern> patterns) {
  const auto get_end_offset = [](const RowPattern& pattern) {
    return pattern.column_offset_bytes + pattern.width_bytes;
  };
  struct Strips {
    size_t count = 0;
    uint64_t end_offset = 0;
  };
  std::map<uint64_t, Strips> strips_by_row_size;
  // In this order, a greedy choice finds the most disjoint strips.
  std::ranges::sort(patterns, {}, get_end_offset);
  for (const RowPattern& pattern : patterns) {
    Strips& strips = strips_by_row_size[pattern.row_size_bytes];
    if (pattern.column_offset_bytes < strips.end_offset) continue;
    strips = {strips.count + 1, get_end_offset(pattern)};
    if (strips.count > std::max<size_t>(patterns.size() / 2, 1)) return pattern.row_size_bytes;
  }
  return 0;
}

void FirstTouchSurvey::add_region(const Region& region) {
  const uint32_t worker_count = node_.configuration->get_worker_count();
  const uint64_t page_count = region.get_page_count();
  if (node_.replay_host == nullptr || worker_count == 1 || is_charged_by_use(region.name) ||
      page_count / worker_count < node_.options.min_surveyed_part_page_count) {
    return;
  }
  unplaced_regions_[region.first_block] = page_count;
  if (!node_.tree.get_parent()) surveys_[page_count].regions.push_back(region.first_block);
}

void FirstTouchSurvey::end_surveys_of_freed_regions() {
  const auto is_freed = [this](BlockId block) { return home_map_.find_region(block) == nullptr; };
  for (auto entry = surveys_.begin(); entry != surveys_.end();) {
    const auto& [page_count, survey] = *entry++;
    if (std::ranges::any_of(survey.regions, is_freed)) place_regions(page_count);
  }
}

std::optional<FirstTouch> FirstTouchSurvey::find_unplaced_page(Rank rank,
                                                               const FetchRequest& request) const {
  if (unplaced_regions_.empty()) return std::nullopt;
  for (const auto* items : {&request.items, &request.prefetched_items}) {
    for (const FetchRequest::Item& item : *items) {
      const Region* region = home_map_.find_region(item.block);
      if (region == nullptr || !unplaced_regions_.contains(region->first_block)) continue;
      const uint64_t page =
          uint64_t{to_index(item.block) - to_index(region->first_block)} * kPagesPerBlock +
          std::countr_zero(item.pages);
      return FirstTouch{rank, region->first_block, std::min(page, region->get_page_count())};
    }
  }
  return std::nullopt;
}

bool FirstTouchSurvey::delay_fetch(Rank rank, const FetchRequest& request,
                                   FetchHandler repeat_fetch) {
  const std::optional<FirstTouch> touch = find_unplaced_page(rank, request);
  if (!touch) return false;
  waiting_requests_[rank] = std::bind_front(std::move(repeat_fetch), request);
  node_.send_message(node_.tree.get_parent().value_or(node_.self), *touch);
  return true;
}

std::optional<OrdersFound> FirstTouchSurvey::find_orders(Rank rank, const OrderRequest& request,
                                                         Continuation repeat_request) {
  OrdersFound found;
  bool must_wait = false;
  for (const auto& [page, pattern] : request.items) {
    const Region* region = home_map_.find_region(static_cast<BlockId>(page / kPagesPerBlock));
    if (region == nullptr) continue;
    const bool is_placed = !unplaced_regions_.contains(region->first_block);
    found.items.push_back({region->first_block, region->size,
                           is_placed ? std::optional(region->row_size_bytes) : std::nullopt});
    if (is_placed || !request.awaits_placement) continue;
    must_wait = true;
    const uint64_t first_page = uint64_t{to_index(region->first_block)} * kPagesPerBlock;
    node_.send_message(node_.tree.get_parent().value_or(node_.self),
                       FirstTouch{rank, region->first_block, page - first_page, pattern});
  }
  if (!must_wait) return found;
  waiting_requests_[rank] = std::move(repeat_request);
  return std::nullopt;
}

void FirstTouchSurvey::handle_message(NodeId /*source*/, const FirstTouch& touch) {
  const auto region = unplaced_regions_.find(touch.region);
  if (region == unplaced_regions_.end()) return;
  if (const auto parent = node_.tree.get_parent()) return node_.send_message(*parent, touch);
  const uint64_t page_count = region->second;
  const auto entry = surveys_.find(page_count);
  // Its placement is in the log.
  if (entry == surveys_.end() || std::ranges::count(entry->second.regions, touch.region) == 0)
    return;
  Survey& survey = entry->second;
  if (!survey.first_pages.try_emplace(touch.rank, touch.page).second) return;
  survey.patterns.push_back(touch.pattern);
  survey.tick_count = 0;
  // The rows of a column strip suggest that the other ranks follow.
  const bool is_useless = has_useless_timeout_ && survey.patterns.front().row_size_bytes == 0;
  if (is_useless || survey.first_pages.size() == node_.configuration->get_worker_count())
    return place_regions(page_count);
  if (survey.first_pages.size() == 1) schedule_tick(page_count, survey.regions.front());
}

void FirstTouchSurvey::schedule_tick(uint64_t page_count, BlockId first_region) {
  node_.replay_host->schedule_tick(
      [this, page_count, first_region, lifetime = std::weak_ptr(lifetime_)] {
        if (lifetime.expired()) return;
        const auto entry = surveys_.find(page_count);
        if (entry == surveys_.end() || entry->second.regions.front() != first_region) return;
        if (++entry->second.tick_count == kTimeoutTickCount) return place_regions(page_count);
        schedule_tick(page_count, first_region);
      });
}

void FirstTouchSurvey::place_regions(uint64_t page_count) {
  Survey survey = std::move(surveys_.extract(page_count).mapped());
  RegionPlacement placement{
      std::move(survey.regions),
      infer_part_pages(survey.first_pages, node_.configuration->get_worker_count(), page_count,
                       node_.options.max_part_imbalance)};
  if (!policy_.admits_placement(placement)) placement.part_pages.clear();
  placement.row_size_bytes = infer_row_size(std::move(survey.patterns));
  // Those parts count view pages.
  if (placement.row_size_bytes != 0) placement.part_pages.clear();
  has_useless_timeout_ |= survey.tick_count == kTimeoutTickCount && placement.part_pages.empty() &&
                          placement.row_size_bytes == 0;
  if (placement.row_size_bytes != 0)
    node_.statistics.reordered_region_count += placement.regions.size();
  const ShardId metadata = node_.configuration->get_metadata_shard();
  log_.append_entry(metadata, placement);
  log_.await_replication({metadata}, [this, placement] { handle_message(node_.self, placement); });
}

void FirstTouchSurvey::handle_message(NodeId /*source*/, const RegionPlacement& placement) {
  // The children need this message before any that names the new version of the map.
  node_.send_to_children(placement);
  home_map_.place_regions(placement);
  for (const BlockId region : placement.regions) unplaced_regions_.erase(region);
  for (const auto& [rank, repeat_request] : std::exchange(waiting_requests_, {})) repeat_request();
}

}  // namespace tidemark
