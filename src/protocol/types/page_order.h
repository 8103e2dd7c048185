// Numbers the pages of a region so that the rows of a column strip share blocks.
// See docs/design/page-order.md.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "protocol/types/home_map.h"

namespace tidemark {

// A *view page* is numbered by its address, as in a worker's view and in a snapshot. Its *node
// page* is the number that the protocol and the node's areas use. Both count from the start of the
// shared address space.
enum class Numbering : uint8_t { view, node };

// The permutation of one region with a Region::row_size_bytes. It sorts the view pages of each
// *band* by their offsets within a row, and keeps those after the region's last whole block. It is
// immutable, and every row size gives a valid one.
class PageOrder {
 public:
  static constexpr uint32_t kBandBlockCount = 256;

  // Returns the number in `target` of page `index` of `block`, which has the other numbering. A
  // band contains the same blocks in both.
  uint64_t translate_page(BlockId block, unsigned index, Numbering target) const {
    const uint32_t offset = (to_index(block) - to_index(blocks_.begin)) % kBandBlockCount;
    const uint32_t first_block = to_index(block) - offset;
    const bool is_whole_band = first_block + kBandBlockCount <= to_index(blocks_.end);
    const Table& table = is_whole_band ? *whole_band_ : *last_band_;
    return uint64_t{first_block} * kPagesPerBlock +
           table[to_index(target)][offset * kPagesPerBlock + index];
  }
  // The band that contains `block`.
  BlockRange get_band(BlockId block) const;

 private:
  friend class PageOrders;
  // Indexed by the target's Numbering, and then by the page's offset in its band.
  using Table = std::array<std::vector<uint16_t>, 2>;

  BlockRange blocks_;
  std::shared_ptr<const Table> whole_band_;
  std::shared_ptr<const Table> last_band_;
};

// The orders of some regions. Both numberings are equal for all other pages. Not thread-safe.
class PageOrders {
 public:
  PageOrders() = default;
  explicit PageOrders(const std::vector<Region>& regions);

  // Does nothing unless `region` has a row size.
  void add_region(const Region& region);
  void remove_region(BlockId first_block);

  // Returns null unless `block` is permuted. The result is valid until remove_region().
  const PageOrder* find_order(BlockId block) const {
    const auto entry = orders_.upper_bound(block);
    return entry != orders_.end() && entry->second.blocks_.begin <= block ? &entry->second
                                                                          : nullptr;
  }
  // See PageOrder.
  uint64_t translate_page(BlockId block, unsigned index, Numbering target) const {
    const PageOrder* order = find_order(block);
    return order != nullptr ? order->translate_page(block, index, target)
                            : uint64_t{to_index(block)} * kPagesPerBlock + index;
  }

  // Translates the members `masks` of `items`, which have a `block`. If one of them is permuted,
  // the result is in block order, and each permuted block has one item, whose other members are
  // zero.
  template <class Item, class... Masks>
  void translate_items(std::vector<Item>& items, Numbering target, Masks... masks) const;
  void translate_sets(std::vector<PageSet>& page_sets, Numbering target) const {
    translate_items(page_sets, target, &PageSet::pages);
  }

 private:
  std::shared_ptr<const PageOrder::Table> get_table(uint64_t row_size_bytes, uint32_t block_count);

  // By their end blocks.
  std::map<BlockId, PageOrder> orders_;
  // The arrays of one grid share these, by row size and block count.
  std::map<std::pair<uint64_t, uint32_t>, std::weak_ptr<const PageOrder::Table>> tables_;
};

template <class Item, class... Masks>
void PageOrders::translate_items(std::vector<Item>& items, Numbering target, Masks... masks) const {
  const auto is_permuted = [this](const Item& item) { return find_order(item.block) != nullptr; };
  if (orders_.empty() || std::ranges::none_of(items, is_permuted)) return;
  if (!std::ranges::is_sorted(items, {}, &Item::block))
    std::ranges::stable_sort(items, {}, &Item::block);
  std::vector<Item> result;
  std::vector<Item> band_items(PageOrder::kBandBlockCount);
  for (auto item = items.begin(); item != items.end();) {
    const PageOrder* order = find_order(item->block);
    if (order == nullptr) {
      result.push_back(*item++);
      continue;
    }
    const BlockRange band = order->get_band(item->block);
    for (; item != items.end() && item->block < band.end; ++item) {
      const auto translate_mask = [&](PageMask Item::*mask) {
        for_each_page((*item).*mask, [&](unsigned index) {
          const uint64_t page = order->translate_page(item->block, index, target);
          band_items[page / kPagesPerBlock - to_index(band.begin)].*mask |=
              get_page_bit(page % kPagesPerBlock);
        });
      };
      (translate_mask(masks), ...);
    }
    for (uint32_t index = 0; index < band.size(); ++index) {
      if (((band_items[index].*masks) | ...) == 0) continue;
      result.push_back(std::exchange(band_items[index], {}));
      result.back().block = BlockId{to_index(band.begin) + index};
    }
  }
  items = std::move(result);
}

}  // namespace tidemark
