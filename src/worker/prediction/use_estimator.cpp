#include "worker/prediction/use_estimator.h"

namespace tidemark {
namespace {

// Random faults reverse their direction about every second time.
constexpr unsigned kRandomReversalCount = 4;
// The evidence for a block expires at its first update, and then after every so many.
constexpr unsigned kExpiryUpdateCount = 64;
// A move of homes or a new epoch makes the worker refetch pages that nobody changes, so only this
// update after an expiry probes the pages of a refetch.
constexpr unsigned kProbedRefetchIndex = 8;

}  // namespace

void UseEstimator::record_fault(size_t page, PageRange window) {
  window.for_each_block([&](BlockId block, PageMask pages) {
    // A store would allocate the states of the blocks that a stride skips.
    if ((table_[block].probed & pages) != 0) states_[block].probed &= ~pages;
  });
  const BlockId block = to_block(page);
  const PageMask pages = is_accessed_randomly(block) ? table_[block].resident : to_page_bit(page);
  states_[block].used |= pages;
  states_[block].probed &= ~pages;
}

void UseEstimator::record_traversal(PageRange range) {
  range.for_each_block([&](BlockId block, PageMask pages) {
    states_[block].used |= pages & table_[block].readable;
  });
}

void UseEstimator::record_isolated_fault(size_t page) {
  const BlockId first_block = get_first_extent_block(to_block(page));
  UseState& state = states_[first_block];
  const int offset = static_cast<int>(page % kPagesPerExtent);
  const int jump = offset - std::exchange(state.last_fault_offset, offset);
  // Shorter jumps occur between the rows of a stencil.
  if (std::abs(jump) < int{kPagesPerBlock} || is_accessed_randomly(first_block)) return;
  if (std::exchange(state.was_last_jump_backward, jump < 0) != (jump < 0)) ++state.reversal_count;
}

PageMask UseEstimator::probe_updated_pages(BlockId block, PageMask pages, UpdateKind kind) {
  if (pages == 0) return 0;
  UseState& state = states_[block];
  const unsigned update_index = state.update_count++ % kExpiryUpdateCount;
  if (update_index == 0) state.used = 0;
  if (kind == UpdateKind::refetch ? update_index != kProbedRefetchIndex : update_index == 0)
    return 0;
  pages &= ~state.used & ~table_[block].get_dirty_pages();
  state.probed |= pages;
  return pages;
}

void UseEstimator::remove_pages(BlockId block, PageMask pages) {
  states_[block].used &= ~pages;
  states_[block].probed &= ~pages;
  if (count_pages(table_[block].resident) < kPagesPerBlock / 2) {
    states_[get_first_extent_block(block)].reversal_count = 0;
  }
}

bool UseEstimator::is_accessed_randomly(BlockId block) const {
  return table_[get_first_extent_block(block)].reversal_count == kRandomReversalCount;
}

}  // namespace tidemark
