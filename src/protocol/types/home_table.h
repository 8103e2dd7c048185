#pragma once

#include <array>
#include <map>
#include <vector>

#include "common/pages.h"

namespace tidemark {

struct HomePages {
  ShardId home{};
  PageMask pages = 0;
};

// Adds `pages` to the group of `home`, which it creates if necessary.
void add_home_pages(std::vector<HomePages>& groups, ShardId home, PageMask pages);

// The homes of some pages. Adjacent blocks with equal homes take constant space, and a page takes
// at most 2 bytes, so the table also holds layouts in which every page has another home.
class HomeTable {
 public:
  // The homes of some pages of one block.
  struct BlockHomes {
    PageMask pages = 0;
    // One shard index for all of `pages`, or one for each in ascending order.
    std::vector<uint16_t> homes;

    // Requires that page `index` is in `pages`.
    ShardId get_home(unsigned index) const {
      if (homes.size() == 1) return ShardId{homes.front()};
      return ShardId{
          homes[pages == kAllPages ? index : count_pages(pages & get_page_range(0, index))]};
    }
    // Adds `pages & selected_pages` to `groups`.
    void group_pages(PageMask selected_pages, std::vector<HomePages>& groups) const;
    // Calls visit(PageMask, ShardId) for parts of `pages` that have one home, in ascending order.
    template <class Visitor>
    void for_each_part(Visitor&& visit) const {
      if (homes.size() == 1) return visit(pages, get_home(0));
      auto home = homes.begin();
      for_each_page(pages, [&](unsigned index) { visit(get_page_bit(index), ShardId{*home++}); });
    }
    bool operator==(const BlockHomes&) const = default;
    TIDEMARK_FIELDS(pages, homes)
  };

  // Returns null if the table has no page of `block`.
  const BlockHomes* find_block(BlockId block) const;
  // Calls visit(BlockRange, const BlockHomes&) in ascending order, for blocks with equal homes.
  template <class Visitor>
  void for_each_range(Visitor&& visit) const {
    for (const auto& [first_block, run] : runs_)
      visit(BlockRange{first_block, run.end_block}, run.homes);
  }
  // Calls visit(BlockId, const BlockHomes&) in ascending order.
  template <class Visitor>
  void for_each_block(Visitor&& visit) const {
    for (const auto& [first_block, run] : runs_) {
      for (BlockId block = first_block; block < run.end_block; block = get_next(block)) {
        visit(block, run.homes);
      }
    }
  }
  bool is_empty() const { return runs_.empty(); }
  // The approximate size of the encoded table.
  size_t count_bytes() const;

  // Sets the home of each of `pages` to homes[index].
  void assign_pages(PageSet pages, const std::array<ShardId, kPagesPerBlock>& homes);
  void assign_pages(PageSet pages, ShardId home);
  void assign_block(BlockId block, const BlockHomes& block_homes,
                    PageMask selected_pages = kAllPages);
  // The homes in `other` replace those in this table.
  void merge_table(const HomeTable& other);
  // The pages that select(BlockId, const BlockHomes&) returns. It is called in ascending order.
  template <class Selector>
  HomeTable select_pages(Selector&& select) const {
    HomeTable selection;
    for_each_block([&](BlockId block, const BlockHomes& homes) {
      selection.assign_block(block, homes, select(block, homes));
    });
    return selection;
  }
  void remove_blocks(BlockRange blocks);

  TIDEMARK_FIELDS(runs_)

 private:
  struct Run {
    BlockId end_block{};
    BlockHomes homes;
    TIDEMARK_FIELDS(end_block, homes)
  };

  void split_run(BlockId block);
  void replace_blocks(BlockRange blocks, BlockHomes homes);
  void replace_block(BlockId block, BlockHomes homes) {
    replace_blocks({block, get_next(block)}, std::move(homes));
  }

  // The key is a run's first block. Runs do not overlap.
  std::map<BlockId, Run> runs_;
};

}  // namespace tidemark
