#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/array_type.h"
#include "diff/block_diff.h"
#include "protocol/types/home_table.h"

namespace tidemark {

struct Region {
  std::string name;
  uint64_t size = 0;
  BlockId first_block{};
  // The request that created the region supplied this type. Workers check it.
  std::optional<ArrayType> array_type;
  // The page of the region at which each rank's initial part begins, and then the page count. It
  // is empty unless the ranks' strips are known, and the parts are then equal. Snapshots do not
  // store it.
  std::vector<uint64_t> part_pages;
  // Unless it is 0, the protocol numbers the region's pages by its PageOrder. It never changes once
  // a node has served or received one of them.
  uint64_t row_size_bytes = 0;
  // It exceeds those of all regions that existed at the creation. Addresses are reused, so they
  // do not tell which of two regions is newer.
  uint64_t creation_number = 0;
  uint64_t get_page_count() const { return (size + kPageSize - 1) / kPageSize; }
  BlockId get_end_block() const;
  TIDEMARK_FIELDS(name, size, first_block, array_type, part_pages, row_size_bytes, creation_number)
};

// Sets the initial homes of regions of one size that nobody has accessed; see FirstTouchSurvey. It
// is an entry of the metadata shard, and then travels down the tree.
struct RegionPlacement {
  // Their first blocks. Some may have been freed.
  std::vector<BlockId> regions;
  // See Region for both.
  std::vector<uint64_t> part_pages;
  uint64_t row_size_bytes = 0;
  TIDEMARK_FIELDS(regions, part_pages, row_size_bytes)
};

struct HomeDiff {
  ShardId home{};
  BlockDiff diff;
  TIDEMARK_FIELDS(home, diff)
};

struct MovedPageCounts {
  // Pages that have moved to the shard, and initial pages of the shard that have moved.
  uint64_t incoming_count = 0;
  uint64_t outgoing_count = 0;
};

// Adds the differences between `part_pages` of a Region and equal parts.
void count_placed_pages(const std::vector<uint64_t>& part_pages,
                        std::vector<MovedPageCounts>& counts);

// The region table, and the home of every page. A region starts out divided into contiguous
// parts, one per rank. A part of the heap begins at its rank, and continues in stripes over all
// ranks. The metadata shard holds the authoritative map, and each node has a copy.
class HomeMap {
 public:
  HomeMap() = default;
  explicit HomeMap(uint32_t worker_count) : worker_count_(worker_count) {}

  std::optional<Region> find_region(const std::string& name) const;
  // The region that contains `block`, or null.
  const Region* find_region(BlockId block) const;
  std::vector<Region> get_regions() const;
  // No region has ever had this block or a later one.
  BlockId get_end_block() const { return end_block_; }
  // It grows with each creation and placement of regions.
  uint64_t get_region_version() const { return region_version_; }
  uint64_t get_next_creation_number() const { return next_creation_number_; }
  // The longest range of freed addresses that contains `block`, which is in a freed region.
  BlockRange find_freed_range(BlockId block) const;
  // The addresses of a freed region are *retired* until the next barrier or a later one reclaims
  // them, because workers, logs and late messages may still name them. Maps begins to ends.
  const std::map<BlockId, BlockId>& get_retired_ranges() const { return retired_ranges_; }
  uint64_t get_total_page_count() const { return total_page_count_; }
  // The same without the regions for which is_charged_by_use() holds.
  uint64_t get_charged_page_count() const { return charged_page_count_; }
  size_t get_region_count() const { return regions_.size(); }
  // The approximate size of the encoded homes.
  size_t count_bytes() const { return moved_pages_.count_bytes(); }

  // Groups `pages` by home. Omits pages outside the known regions.
  std::vector<HomePages> split_by_home(PageSet pages) const;
  // Appends the parts of `diff` for each home.
  void split_diff(const BlockDiff& diff, std::vector<HomeDiff>& parts) const;
  PageMask get_pages_at_home(PageSet pages, ShardId home) const;
  // The pages of `block` whose homes are already those in `homes`.
  PageMask get_pages_at_homes(BlockId block, const HomeTable::BlockHomes& homes) const;
  // The subset of `pages` that has never moved.
  PageMask get_unmoved_pages(PageSet pages) const;
  // The result has an element for each rank's shard. Pages at their initial homes count only
  // as far as a placement has changed the size of a part.
  std::vector<MovedPageCounts> count_moved_pages() const;

  void add_region(const Region& region);
  void reserve_blocks(BlockId end_block) { end_block_ = std::max(end_block_, end_block); }
  // Requires that no retired range overlaps `blocks`, unless it is equal.
  void retire_blocks(BlockRange blocks);
  void reclaim_retired_blocks() { retired_ranges_.clear(); }
  void place_regions(const RegionPlacement& placement);
  void remove_region(BlockId first_block);
  void move_homes(const HomeTable& moves);

  // Counts the calls of move_homes(). Two maps of a job with equal counts have equal homes.
  uint64_t get_move_count() const { return move_count_; }
  // The argument of apply_update() that makes a map with `move_count` equal to this one.
  HomeMap create_update(uint64_t move_count) const;
  void apply_update(HomeMap update);

  TIDEMARK_FIELDS(worker_count_, end_block_, region_version_, next_creation_number_, move_count_,
                  total_page_count_, charged_page_count_, regions_, region_blocks_, retired_ranges_,
                  moved_pages_)

 private:
  struct Run {
    uint64_t end_page = 0;
    ShardId home{};
  };

  // The initial home of `page` of `region`, and the end of that home's part.
  Run find_initial_run(const Region& region, uint64_t page) const;

  uint32_t worker_count_ = 1;
  BlockId end_block_{};
  uint64_t region_version_ = 0;
  uint64_t next_creation_number_ = 0;
  uint64_t move_count_ = 0;
  uint64_t total_page_count_ = 0;
  uint64_t charged_page_count_ = 0;

  std::map<BlockId, Region> regions_;
  // The first block of each region, by name.
  std::map<std::string, BlockId> region_blocks_;
  std::map<BlockId, BlockId> retired_ranges_;
  HomeTable moved_pages_;
};

}  // namespace tidemark
