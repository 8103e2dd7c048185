#include "protocol/placement/first_moves.h"

#include <algorithm>

namespace tidemark {
namespace {

// A longer gap is unlikely to be the rest of a row.
constexpr uint64_t kMaxGapPageCount = 1024;

// Removes the pages without a sole writer, and those of a rank that is the first writer of most.
HomeTable select_sole_writers(const HomeTable& first_writers, uint32_t worker_count) {
  std::vector<uint64_t> counts(worker_count);
  uint64_t total_count = 0;
  first_writers.for_each_block([&](BlockId, const HomeTable::BlockHomes& writers) {
    writers.for_each_part([&](PageMask pages, ShardId writer) {
      if (writer == kNoSoleWriter) return;
      total_count += count_pages(pages);
      counts[to_index(writer)] += count_pages(pages);
    });
  });
  return first_writers.select_pages([&](BlockId, const HomeTable::BlockHomes& writers) {
    PageMask selected_pages = 0;
    writers.for_each_part([&](PageMask pages, ShardId writer) {
      if (writer != kNoSoleWriter && 4 * counts[to_index(writer)] <= 3 * total_count)
        selected_pages |= pages;
    });
    return selected_pages;
  });
}

// Assigns each short gap after a page of `writers` to that page's writer. A gap ends at a page that
// is in `listed_pages` or has moved, or with its region.
HomeTable find_gaps(const HomeMap& map, const HomeTable& writers, const HomeTable& listed_pages) {
  const auto get_free_pages = [&](const Region& region, BlockId block) {
    const uint64_t offset =
        uint64_t{to_index(block) - to_index(region.first_block)} * kPagesPerBlock;
    PageMask pages = get_page_range(
        0, std::clamp(region.get_page_count(), offset, offset + kPagesPerBlock) - offset);
    if (const auto* listed = listed_pages.find_block(block)) pages &= ~listed->pages;
    return map.get_unmoved_pages({block, pages});
  };
  HomeTable gaps;
  std::vector<PageSet> gap;
  writers.for_each_block([&](BlockId first_block, const HomeTable::BlockHomes& homes) {
    const Region& region = *map.find_region(first_block);
    for_each_run(homes.pages, [&](unsigned first, unsigned count) {
      gap.clear();
      uint64_t page_count = 0;
      BlockId block = first_block;
      for (unsigned index = first + count; page_count <= kMaxGapPageCount;
           index = 0, block = get_next(block)) {
        if (index == kPagesPerBlock) continue;
        const unsigned length = std::countr_one(get_free_pages(region, block) >> index);
        gap.push_back({block, get_page_range(index, length)});
        page_count += length;
        if (index + length != kPagesPerBlock) break;
      }
      if (page_count > kMaxGapPageCount) return;
      for (const PageSet& pages : gap) gaps.assign_pages(pages, homes.get_home(first + count - 1));
    });
  });
  return gaps;
}

// For each size, the first block of the region with the fewest pages in `writers`. The others tend
// to be constant fields that also cover the inactive parts of the grid.
std::map<uint64_t, BlockId> select_model_regions(const HomeMap& map, const HomeTable& writers) {
  std::map<BlockId, uint64_t> page_counts;
  writers.for_each_block([&](BlockId block, const HomeTable::BlockHomes& homes) {
    page_counts[map.find_region(block)->first_block] += count_pages(homes.pages);
  });
  std::map<uint64_t, BlockId> models;
  for (const auto& [first_block, page_count] : page_counts) {
    BlockId& model =
        models.try_emplace(map.find_region(first_block)->size, first_block).first->second;
    if (page_count < page_counts.at(model)) model = first_block;
  }
  return models;
}

// Returns the blocks of a model that correspond to the first ones of `region`, or an empty range.
// Tiled arrays have odd sizes. Those of one grid begin with the same tiles, and differ only in the
// copies of their edges.
BlockRange find_model_blocks(const HomeMap& map, const std::map<uint64_t, BlockId>& models,
                             const Region& region) {
  if (const auto model = models.find(region.size); model != models.end())
    return {model->second, map.find_region(model->second)->get_end_block()};
  const uint64_t tolerance = region.size / 8;
  for (auto model = models.lower_bound(region.size - tolerance);
       model != models.upper_bound(region.size + tolerance); ++model) {
    const auto [size, first_block] = *model;
    if (size % 2 == 0 || region.size % 2 == 0) continue;
    return {first_block,
            static_cast<BlockId>(to_index(first_block) + std::min(size, region.size) / kBlockSize)};
  }
  return {};
}

}  // namespace

FirstMoves plan_first_moves(const HomeMap& map, uint32_t worker_count,
                            const FirstWritersReply& first_writes) {
  FirstMoves moves{select_sole_writers(first_writes.writers, worker_count)};
  if (moves.written_pages.is_empty()) return {};
  moves.gaps = find_gaps(map, moves.written_pages, first_writes.writers);
  const std::map<uint64_t, BlockId> models = select_model_regions(map, moves.written_pages);
  for (const Region& region : map.get_regions()) {
    if (first_writes.written_regions.contains(region.first_block)) continue;
    const BlockRange model = find_model_blocks(map, models, region);
    for (BlockId block = region.first_block, source = model.begin; source < model.end;
         block = get_next(block), source = get_next(source)) {
      for (HomeTable* table : {&moves.written_pages, &moves.gaps}) {
        if (const auto* homes = table->find_block(source)) table->assign_block(block, *homes);
      }
    }
  }
  return moves;
}

void remove_oversized_moves(const HomeMap& map, std::span<const uint64_t> page_limits,
                            FirstMoves& moves) {
  constexpr uint64_t kMaxEqualPartCount = 4;
  // By the first block of the region, and the shard. The gaps add to the written pages.
  std::map<std::pair<BlockId, ShardId>, uint64_t> page_counts;
  for (HomeTable* table : {&moves.written_pages, &moves.gaps}) {
    table->for_each_block([&](BlockId block, const HomeTable::BlockHomes& homes) {
      const BlockId region = map.find_region(block)->first_block;
      const PageMask moved_pages = ~map.get_pages_at_homes(block, homes);
      homes.for_each_part([&](PageMask pages, ShardId home) {
        page_counts[{region, home}] += count_pages(pages & moved_pages);
      });
    });
    *table = table->select_pages([&](BlockId block, const HomeTable::BlockHomes& homes) {
      const Region& region = *map.find_region(block);
      const uint64_t part_limit = kMaxEqualPartCount * region.get_page_count() / page_limits.size();
      PageMask selected_pages = 0;
      homes.for_each_part([&](PageMask pages, ShardId home) {
        const uint64_t limit = std::max(part_limit, page_limits[to_index(home)] / 2);
        if (page_counts[{region.first_block, home}] <= limit) selected_pages |= pages;
      });
      return selected_pages;
    });
  }
}

}  // namespace tidemark
