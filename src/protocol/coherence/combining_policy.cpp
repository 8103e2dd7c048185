#include "protocol/coherence/combining_policy.h"

namespace tidemark {
namespace {

// Writes that are more barriers apart than this do not count as repeated.
constexpr uint64_t kMaxWriteGap = 8;
// A page with this many writes between two barriers needs no second period to count as changing.
constexpr uint8_t kContendedWriteCount = 8;

PageMask select_large_records(const BlockDiff& diff, PageMask pages) {
  PageMask large = 0;
  for_each_page(pages, [&](unsigned index) {
    if (get_record_size(diff, index) > kMaxCombinedWriteSize) large |= get_page_bit(index);
  });
  return large;
}

}  // namespace

void CombiningPolicy::record_write(const BlockDiff& diff, PageMask shared_pages) {
  if (shared_pages == 0) return;
  SharedWrites& writes = shared_writes_[diff.block];
  if (std::exchange(writes.barrier_count, node_.barrier_count) != node_.barrier_count) {
    writes.earlier |= std::exchange(writes.recent, 0);
    writes.counts = {};
  }
  writes.large |= select_large_records(diff, shared_pages & ~writes.large);
  // A small delta record can change every word of its page.
  const PageMask deltas =
      (get_delta_pages(diff) | get_checked_pages(diff)) & shared_pages & ~writes.large;
  if (deltas != 0) {
    const std::byte* base = node_.store.get_block(Area::replica, diff.block);
    writes.large |= select_large_records(
        convert_to_masked({diff.block, deltas, diff.bytes}, deltas, base), deltas);
  }
  for_each_page(shared_pages & ~writes.large, [&](unsigned index) {
    if (++writes.counts[index] >= kContendedWriteCount) writes.repeated |= get_page_bit(index);
  });
  writes.recent |= shared_pages;
  writes.repeated = (writes.repeated | (shared_pages & writes.earlier)) & ~writes.large;
}

std::vector<PageSet> CombiningPolicy::take_proposals() {
  std::vector<PageSet> proposals;
  std::erase_if(shared_writes_, [&](const auto& entry) {
    const SharedWrites& writes = entry.second;
    if (writes.repeated != 0 && proposals.size() < node_.options.max_combined_page_count) {
      proposals.push_back({entry.first, writes.repeated});
    }
    return writes.repeated != 0 || node_.barrier_count - writes.barrier_count > kMaxWriteGap;
  });
  return proposals;
}

}  // namespace tidemark
