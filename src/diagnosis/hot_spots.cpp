#include "diagnosis/hot_spots.h"

#include "protocol/types/page_order.h"

namespace tidemark {
namespace {

using nlohmann::json;

constexpr size_t kMaxBlockCount = 8192;
// Lock IDs are unlimited, so a full table must be small beside the memory of an idle node.
constexpr size_t kMaxLockCount = 512;
constexpr size_t kListedCount = 16;

// The `count` keys with the highest weights, in descending order of weight.
template <class Table>
auto find_most_used_keys(const Table& table, size_t count) {
  std::vector<std::pair<double, typename Table::key_type>> entries;
  entries.reserve(table.size());
  for (const auto& [key, use] : table) entries.emplace_back(-use.get_weight(), key);
  std::sort(entries.begin(), entries.end());
  std::vector<typename Table::key_type> keys(std::min(count, entries.size()));
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = entries[index].second;
  return keys;
}

template <class Table>
auto& get_use(Table& table, typename Table::key_type key, size_t max_size) {
  if (table.size() >= max_size) {
    Table kept;
    for (const auto used_key : find_most_used_keys(table, max_size / 2)) {
      kept.insert(table.extract(used_key));
    }
    table = std::move(kept);
  }
  return table[key];
}

}  // namespace

void HotSpots::record_copies(const std::vector<PageSource>& sources) {
  for (const PageSource& source : sources) {
    const PageMask pages = source.replica_pages | source.cache_pages;
    if (pages == 0) continue;
    // The blocks of so large a refresh would only replace each other in the table.
    if (sources.size() > kMaxBlockCount / 2 && !blocks_.contains(source.block)) continue;
    BlockUse& use = get_use(blocks_, source.block, kMaxBlockCount);
    for_each_page(pages, [&use](unsigned index) { ++use.copy_counts[index]; });
  }
}

void HotSpots::record_acquire(LockId lock, double wait_seconds) {
  LockUse& use = get_use(locks_, lock, kMaxLockCount);
  ++use.acquire_count;
  use.wait_seconds += wait_seconds;
}

json HotSpots::list_pages(const HomeMap& home_map) const {
  json::array_t pages;
  PageOrders orders;
  for (const BlockId block : find_most_used_keys(blocks_, kListedCount)) {
    const Region* region = home_map.find_region(block);
    if (region == nullptr) continue;  // It has been freed.
    orders.add_region(*region);
    for (unsigned index = 0; index < kPagesPerBlock; ++index) {
      const uint32_t copy_count = blocks_.at(block).copy_counts[index];
      if (copy_count == 0) continue;
      const uint64_t page = orders.translate_page(block, index, Numbering::view);
      pages.push_back({{"region", region->name},
                       {"offset", page * kPageSize - to_index(region->first_block) * kBlockSize},
                       {"copy_count", copy_count}});
    }
  }
  std::stable_sort(pages.begin(), pages.end(), [](const json& left, const json& right) {
    return left["copy_count"] > right["copy_count"];
  });
  pages.resize(std::min(pages.size(), kListedCount));
  return pages;
}

json HotSpots::list_locks() const {
  json locks = json::array();
  for (const LockId lock : find_most_used_keys(locks_, kListedCount)) {
    const LockUse& use = locks_.at(lock);
    locks.push_back({{"lock", to_index(lock)},
                     {"acquire_count", use.acquire_count},
                     {"wait_seconds", use.wait_seconds}});
  }
  return locks;
}

}  // namespace tidemark
