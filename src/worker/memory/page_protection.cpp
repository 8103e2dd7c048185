#include "worker/memory/page_protection.h"

#include <fstream>

namespace tidemark {
namespace {

constexpr std::array<int, 3> kProtections{PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE};
// Enough for the blocks that one instruction can touch.
constexpr size_t kMinMappingBudget = 16 * kPagesPerBlock;

// Beyond this, one call for the whole block and a later fault cost less than a call for each run.
constexpr unsigned kMaxForbiddenRunCount = 2;

// The pages whose kernel mapping has the right that `pages` have. A guarded page belongs to the
// mapping of the unguarded page before it or, at the start of the block, after it.
PageMask extend_over_guards(PageMask pages, PageMask guarded) {
  const unsigned leading_count = std::countr_one(guarded);
  const bool is_first_included =
      leading_count < kPagesPerBlock && (pages >> leading_count & 1) != 0;
  const PageMask run_starts = (pages << 1 | PageMask{is_first_included}) & guarded;
  // The carry clears each run of guards that has a start.
  return pages | (guarded & ~(guarded + run_starts));
}

// The pages whose kernel mapping is inaccessible, read-only and writable.
std::array<PageMask, 3> split_by_level(const ProtectionState& state) {
  if (state.guarded == kAllPages) {
    std::array<PageMask, 3> levels{};
    levels[state.guarded_level] = kAllPages;
    return levels;
  }
  const PageMask readable = extend_over_guards(state.readable, state.guarded);
  const PageMask writable = extend_over_guards(state.writable, state.guarded);
  return {~readable, readable & ~writable, writable};
}

}  // namespace

size_t PageProtection::get_default_budget() {
  // A replay must not open a stream, whose allocation would shift those of the program.
  static const size_t max_map_count = [] {
    size_t count = 65530;
    std::ifstream("/proc/sys/vm/max_map_count") >> count;
    return count;
  }();
  return std::max(max_map_count / 2, kMinMappingBudget);
}

void PageProtection::change_access(BlockId block, PageMask added_readable, PageMask added_writable,
                                   PageMask removed_readable, PageMask removed_writable) {
  if (boundary_count_ > mapping_budget_) revoke_fragmented_blocks();
  const BlockState& state = table_[block];
  if (const PageMask unlogged = state.unlogged & added_readable) log_pages_({block, unlogged});
  const PageMask unguarded_pages = is_trapped(block) ? 0 : state.guarded & added_readable;
  set_access(block, (state.readable | added_readable) & ~removed_readable,
             (state.writable | added_writable) & ~removed_writable,
             state.guarded & ~added_readable);
  for_each_page_range(block, unguarded_pages,
                      [&](PageRange run) { pending_unguarded_runs_.push_back(run); });
}

void PageProtection::allow_reads(BlockId block, PageMask pages) {
  if (only_read_page_) {
    pages &= to_block(*only_read_page_) == block ? to_page_bit(*only_read_page_) : 0;
  }
  change_access(block, pages, 0, 0, 0);
}

void PageProtection::forbid_access(BlockId block, PageMask pages) {
  if (count_runs(pages & table_[block].readable) > kMaxForbiddenRunCount) pages = kAllPages;
  change_access(block, 0, 0, pages, pages);
}

void PageProtection::revoke_fragmented_extents(std::span<const PageSet> page_sets) {
  PageRange extent;
  for (const PageSet& set : page_sets) {
    if (extent.contains_page(to_page(set.block))) continue;
    extent = get_aligned_range(to_page(set.block), kPagesPerExtent);
    if (table_.measure_extent(extent).is_fragmented()) revoke_extent(extent);
  }
}

void PageProtection::revoke_extent(PageRange extent) {
  extent.for_each_block([&](BlockId block, PageMask) { forbid_access(block, kAllPages); });
}

PageMask PageProtection::get_exposed_pages(BlockId block) {
  if (has_exhausted_mappings_ || pending_runs_[0].get_mask(block) != 0) apply_changes();
  return table_[block].readable;
}

void PageProtection::replace_guard_markers(BlockId block, PageMask pages) {
  const BlockState& state = table_[block];
  pages &= is_trapped(block) ? 0 : state.guarded;
  set_access(block, state.readable, state.writable, state.guarded & ~pages);
  for_each_page_range(block, pages, [&](PageRange run) { pending_unguarded_runs_.push_back(run); });
}

void PageProtection::free_pages(std::span<const PageSet> page_sets) {
  for (const auto& [block, pages] : page_sets) {
    forbid_access(block, pages);
    // The kernel removes a page's marker if another mapping of the file maps that page during the
    // punch, as a fault on an adjacent page does in a stager or in the node.
    replace_guard_markers(block, pages);
    states_[block].populated &= ~pages;
  }
  apply_changes();
  PageRange hole;
  for (const auto& [block, pages] : page_sets) {
    for_each_page_range(block, pages, [&](PageRange run) {
      if (hole.end != run.begin) {
        if (hole.size() != 0) space_.free_pages(hole);
        hole.begin = run.begin;
      }
      hole.end = run.end;
    });
  }
  if (hole.size() != 0) space_.free_pages(hole);
}

void PageProtection::withhold_access() {
  apply_changes();
  revoke_all_blocks();
  is_withholding_ = true;
}

void PageProtection::end_withholding() {
  apply_changes();
  revoke_all_blocks();
  is_withholding_ = false;
}

void PageProtection::guard_holes(PageRange range) {
  if (is_withholding_) return;
  // A pending removal of guards must not undo the new ones.
  apply_changes();
  range.for_each_extent([&](PageRange extent) {
    if (!table_.measure_extent(extent).is_fragmented()) return;
    extent.intersect_with(range).for_each_block([&](BlockId block, PageMask) {
      if (has_guard_markers_) install_guards(block);
      if (!has_guard_markers_ && trap_extent(extent)) install_guards(block);
    });
  });
}

bool PageProtection::trap_extent(PageRange extent) {
  ProtectionState& first = states_[to_block(extent.begin)];
  if (first.is_trapped) return true;
  // Locked memory refuses further markers, and an extent has only one kind of guard.
  PageMask marked_pages = 0;
  extent.for_each_block([&](BlockId block, PageMask) { marked_pages |= table_[block].guarded; });
  if (marked_pages != 0) return false;
  first.is_trapped = has_page_trap_ = has_page_trap_ && space_.trap_extent(extent);
  return first.is_trapped;
}

void PageProtection::install_guards(BlockId block) {
  const BlockState& state = table_[block];
  const PageMask new_holes = ~state.get_accessible_pages() & ~state.readable & ~state.guarded;
  PageMask guarded = state.guarded;
  for_each_page_range(block, new_holes, [&](PageRange run) {
    if (!is_trapped(block)) has_guard_markers_ = has_guard_markers_ && space_.install_guards(run);
    if (is_trapped(block) ? space_.unmap_pages(run) : has_guard_markers_)
      guarded |= run.get_mask(block);
  });
  states_[block].populated &= ~guarded;
  set_access(block, state.readable, state.writable, guarded);
}

bool PageProtection::collapse_extent(PageRange extent, PageMask BlockState::*access) {
  ProtectionState& first = states_[to_block(extent.begin)];
  if (is_withholding_ || first.is_huge_page ||
      table_.find_run(extent.begin, extent, access).end != extent.end) {
    return false;
  }
  // Backs off from an extent that is split again in every step, and from a kernel that refuses.
  first.is_huge_page =
      std::has_single_bit(++first.collapse_request_count) && space_.collapse_extent(extent);
  if (!first.is_huge_page) return false;
  extent.for_each_block([&](BlockId block, PageMask) { states_[block].populated = kAllPages; });
  return true;
}

void PageProtection::populate_pages(PageRange range) {
  if (is_withholding_) return;
  range.for_each_block([&](BlockId block, PageMask) {
    const BlockState& state = table_[block];
    const PageMask skipped_pages = is_trapped(block) ? 0 : state.zero & ~state.writable;
    const PageMask pages = state.readable & ~skipped_pages & ~state.populated;
    if (pages == 0) return;
    states_[block].populated |= pages;
    for_each_page_range(block, pages, [&](PageRange run) {
      is_trapped(block) ? space_.map_trapped_pages(run) : space_.populate_pages(run);
    });
  });
}

void PageProtection::repopulate_block(BlockId block) {
  states_[block].populated = 0;
  populate_pages({to_page(block), to_page(block, kPagesPerBlock)});
}

void PageProtection::set_access(BlockId block, PageMask readable, PageMask writable,
                                PageMask guarded) {
  const BlockState& current = table_[block];
  if (current.readable == readable && current.writable == writable && current.guarded == guarded)
    return;
  change_block(block, [&](ProtectionState& state) {
    state.readable = readable;
    state.writable = writable;
    state.guarded = guarded;
    state.guarded_level = 0;
  });
  // A stride that is longer than a block leaves entirely guarded blocks between its rows.
  const std::array<PageMask, 3> levels = split_by_level(current);
  const auto last_level = static_cast<uint8_t>(std::ranges::max_element(levels) - levels.begin());
  for (size_t count = 0; count < kBlocksPerExtent; ++count) {
    block = get_next(block);
    if (table_[block].guarded != kAllPages || table_[block].guarded_level == last_level) break;
    change_block(block, [&](ProtectionState& state) { state.guarded_level = last_level; });
  }
}

template <class Change>
void PageProtection::change_block(BlockId block, const Change& change) {
  // Pending runs must not overlap.
  if (block <= last_block_) apply_runs();
  ProtectionState& state = states_[block];
  const std::array<PageMask, 3> old_levels = split_by_level(state);
  last_block_ = block;
  boundary_count_ -= count_boundaries(block);
  change(state);
  boundary_count_ += count_boundaries(block);
  if (!std::exchange(state.is_in_accessible_list, true)) accessible_blocks_.push_back(block);

  const std::array<PageMask, 3> levels = split_by_level(state);
  for (size_t level = 0; level < levels.size(); ++level) {
    for_each_run(levels[level], [&](unsigned first, unsigned count) {
      if ((get_page_range(first, count) & ~old_levels[level]) == 0) return;
      PageRange& run = pending_runs_[level];
      const size_t page = to_page(block, first);
      if (run.end != page) {
        apply_run(level);
        run.begin = page;
      }
      run.end = page + count;
    });
  }
}

void PageProtection::apply_run(size_t level) {
  const PageRange run = std::exchange(pending_runs_[level], {});
  if (run.size() == 0 || is_withholding_) return;
  for (const size_t page : {run.begin, run.end}) {
    if (page % kPagesPerExtent == 0) continue;
    states_[to_block(get_aligned_range(page, kPagesPerExtent).begin)].is_huge_page = false;
  }
  if (::mprotect(space_.get_address(run.begin), run.size() * kPageSize, kProtections[level]) != 0) {
    has_exhausted_mappings_ = true;
  }
}

void PageProtection::apply_runs() {
  for (size_t level = 0; level < pending_runs_.size(); ++level) apply_run(level);
  last_block_ = {};
}

void PageProtection::apply_changes() {
  apply_runs();
  if (std::exchange(has_exhausted_mappings_, false)) reduce_budget();
  for (const PageRange run : pending_unguarded_runs_) space_.remove_guards(run);
  pending_unguarded_runs_.clear();
}

void PageProtection::free_blocks(BlockRange blocks) {
  const auto end = accessible_blocks_.end();
  const auto removed = std::partition(accessible_blocks_.begin(), end,
                                      [&](BlockId block) { return !blocks.contains_block(block); });
  std::sort(removed, end);
  std::for_each(removed, end, [&](BlockId block) { set_access(block, 0, 0, 0); });
  accessible_blocks_.erase(removed, end);
  apply_changes();
  space_.free_blocks(blocks);
}

void PageProtection::reduce_budget() {
  // The application uses more than its half of the mappings.
  if (mapping_budget_ <= kMinMappingBudget) {
    throw std::system_error(ENOMEM, std::generic_category(),
                            "protecting shared pages: the process has exhausted vm.max_map_count");
  }
  mapping_budget_ = std::max(std::min(mapping_budget_, boundary_count_) / 2, kMinMappingBudget);
  revoke_all_blocks();
}

unsigned PageProtection::count_boundaries(BlockId block) const {
  const auto levels = split_by_level(table_[block]);
  const auto next = split_by_level(table_[get_next(block)]);
  // Block 0 borrows the entry after the last block, which is always inaccessible.
  const auto previous = split_by_level(
      table_[static_cast<BlockId>(block == BlockId{} ? kBlockCount : to_index(block) - 1)]);
  PageMask leading_boundaries = 0;
  PageMask trailing_boundary = 0;
  for (size_t level = 0; level < levels.size(); ++level) {
    leading_boundaries |= levels[level] ^ (levels[level] << 1 | previous[level] >> 63);
    trailing_boundary |= levels[level] >> 63 ^ (next[level] & 1);
  }
  return count_pages(leading_boundaries) + count_pages(trailing_boundary);
}

void PageProtection::revoke_fragmented_blocks() {
  apply_changes();
  std::sort(accessible_blocks_.begin(), accessible_blocks_.end());
  for (const BlockId block : accessible_blocks_) {
    if (count_boundaries(block) >= 2) set_access(block, 0, 0, table_[block].guarded);
  }
  apply_changes();
  if (boundary_count_ > mapping_budget_ / 2) revoke_all_blocks();
}

void PageProtection::revoke_all_blocks() {
  check_system_call(
      ::mprotect(space_.get_address(0), space_.get_reserved_page_count() * kPageSize, PROT_NONE),
      "mprotect");
  for (const BlockId block : accessible_blocks_) {
    ProtectionState& state = states_[block];
    state.readable = state.writable = 0;
    state.guarded_level = 0;
    state.is_in_accessible_list = false;
  }
  accessible_blocks_.clear();
  boundary_count_ = 0;
}

}  // namespace tidemark
