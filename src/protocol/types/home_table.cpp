#include "protocol/types/home_table.h"

#include <algorithm>

namespace tidemark {

void add_home_pages(std::vector<HomePages>& groups, ShardId home, PageMask pages) {
  if (pages == 0) return;
  for (auto group = groups.rbegin(); group != groups.rend(); ++group) {
    if (group->home != home) continue;
    group->pages |= pages;
    return;
  }
  groups.push_back({home, pages});
}

void HomeTable::BlockHomes::group_pages(PageMask selected_pages,
                                        std::vector<HomePages>& groups) const {
  selected_pages &= pages;
  if (homes.size() == 1) return add_home_pages(groups, get_home(0), selected_pages);
  for_each_page(selected_pages, [&](unsigned index) {
    add_home_pages(groups, get_home(index), get_page_bit(index));
  });
}

const HomeTable::BlockHomes* HomeTable::find_block(BlockId block) const {
  const auto next = runs_.upper_bound(block);
  if (next == runs_.begin()) return nullptr;
  const Run& run = std::prev(next)->second;
  return block < run.end_block ? &run.homes : nullptr;
}

size_t HomeTable::count_bytes() const {
  constexpr size_t kRunHeaderSize = 20;
  size_t size = 0;
  for (const auto& [block, run] : runs_) {
    size += kRunHeaderSize + run.homes.homes.size() * sizeof(uint16_t);
  }
  return size;
}

void HomeTable::assign_pages(PageSet pages, const std::array<ShardId, kPagesPerBlock>& homes) {
  if (pages.pages == 0) return;
  const BlockHomes* previous = find_block(pages.block);
  BlockHomes merged{pages.pages | (previous == nullptr ? 0 : previous->pages)};
  std::array<uint16_t, kPagesPerBlock> indices{};
  auto end = indices.begin();
  size_t previous_position = 0;
  for_each_page(merged.pages, [&](unsigned index) {
    if (previous != nullptr && (previous->pages & get_page_bit(index)) != 0) {
      *end = previous->homes[previous->homes.size() == 1 ? 0 : previous_position++];
    }
    if ((pages.pages & get_page_bit(index)) != 0)
      *end = static_cast<uint16_t>(to_index(homes[index]));
    ++end;
  });
  const bool is_uniform = std::equal(indices.begin() + 1, end, indices.begin());
  merged.homes.assign(indices.begin(), is_uniform ? indices.begin() + 1 : end);
  replace_block(pages.block, std::move(merged));
}

void HomeTable::assign_pages(PageSet pages, ShardId home) {
  if (pages.pages == 0) return;
  const BlockHomes* previous = find_block(pages.block);
  BlockHomes merged{pages.pages, {static_cast<uint16_t>(to_index(home))}};
  if (previous != nullptr && (previous->pages & ~pages.pages) != 0) {
    if (previous->homes != merged.homes) {
      std::array<ShardId, kPagesPerBlock> homes{};
      homes.fill(home);
      return assign_pages(pages, homes);
    }
    merged.pages |= previous->pages;
  }
  replace_block(pages.block, std::move(merged));
}

void HomeTable::replace_blocks(BlockRange blocks, BlockHomes homes) {
  const BlockId block = blocks.begin;
  Run run{blocks.end, std::move(homes)};
  auto next = runs_.lower_bound(block);
  if (next != runs_.end() && next->first == block && next->second.end_block == run.end_block) {
    next = runs_.erase(next);
  } else if ((next != runs_.end() && next->first < blocks.end) ||
             (next != runs_.begin() && std::prev(next)->second.end_block > block)) {
    remove_blocks(blocks);
    next = runs_.lower_bound(block);
  }
  if (next != runs_.end() && next->first == run.end_block && next->second.homes == run.homes) {
    run.end_block = next->second.end_block;
    next = runs_.erase(next);
  }
  Run* before = next == runs_.begin() ? nullptr : &std::prev(next)->second;
  if (before != nullptr && before->end_block == block && before->homes == run.homes) {
    before->end_block = run.end_block;
  } else {
    runs_.emplace_hint(next, block, std::move(run));
  }
}

void HomeTable::assign_block(BlockId block, const BlockHomes& block_homes,
                             PageMask selected_pages) {
  const PageSet pages{block, block_homes.pages & selected_pages};
  if (block_homes.homes.size() == 1) return assign_pages(pages, block_homes.get_home(0));
  if (pages.pages == block_homes.pages) {
    const BlockHomes* previous = find_block(block);
    if (previous == nullptr || (previous->pages & ~pages.pages) == 0)
      return replace_block(block, block_homes);
  }
  std::array<ShardId, kPagesPerBlock> homes{};
  for_each_page(pages.pages, [&](unsigned index) { homes[index] = block_homes.get_home(index); });
  assign_pages(pages, homes);
}

void HomeTable::merge_table(const HomeTable& other) {
  other.for_each_range([&](BlockRange blocks, const BlockHomes& homes) {
    if (homes.pages == kAllPages) return replace_blocks(blocks, homes);
    for (BlockId block = blocks.begin; block < blocks.end; block = get_next(block)) {
      assign_block(block, homes);
    }
  });
}

void HomeTable::remove_blocks(BlockRange blocks) {
  split_run(blocks.begin);
  split_run(blocks.end);
  runs_.erase(runs_.lower_bound(blocks.begin), runs_.lower_bound(blocks.end));
}

void HomeTable::split_run(BlockId block) {
  const auto next = runs_.lower_bound(block);
  if (next == runs_.begin()) return;
  Run& run = std::prev(next)->second;
  if (run.end_block <= block) return;
  runs_.emplace_hint(next, block, run);
  run.end_block = block;
}

}  // namespace tidemark
