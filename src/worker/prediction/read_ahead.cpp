#include "worker/prediction/read_ahead.h"

#include "common/memory_budget.h"
#include "protocol/types/worker_messages.h"

namespace tidemark {
namespace {

constexpr size_t kMaxBatchPageCount = (size_t{16} << 20) / kPageSize;
// The first faults after an acquire fetch only what a sequential stream predicts.
constexpr unsigned kSmallSectionFaultCount = 2;
// An access that has consumed this many pages also prefetches.
constexpr size_t kMinPipelinedPageCount = 2 * kPagesPerExtent;

// Returns the size of the next batch of an access that has consumed `page_count` pages. The last
// batch overshoots the end of the access, so a batch exceeds an extent only up to a quarter of that
// count.
size_t get_batch_page_count(size_t page_count) {
  // Doubling would bridge the gap after a run of half a row, and hide the stride.
  if (page_count >= 4 && page_count < kPagesPerBlock / 2) return page_count / 2;
  return std::min(page_count, std::max(kPagesPerExtent, page_count / 4));
}

// Adds the invalid pages among select_pages(block), for each block of `range`, to `batch`. Returns
// their count.
template <class Selector>
size_t add_invalid_pages(std::map<BlockId, PageMask>& batch, const PageTable& table,
                         PageRange range, const Selector& select_pages) {
  size_t page_count = 0;
  range.for_each_block([&](BlockId block, PageMask pages) {
    pages &= ~table[block].valid & select_pages(block);
    if (pages != 0) batch[block] |= pages;
    page_count += count_pages(pages);
  });
  return page_count;
}

PageMask select_all_pages(BlockId /*block*/) { return kAllPages; }

// Returns the page that follows `range` in the given direction, unless `range` ends `region`.
std::optional<size_t> find_next_page(PageRange range, bool is_descending, PageRange region) {
  const size_t page = is_descending ? range.begin - 1 : range.end;
  return region.contains_page(page) ? std::optional(page) : std::nullopt;
}

// Others write the pages at which a stream has overshot. An access that goes beyond those is a new
// one, and with a stride that divides an extent it would fault at the start of every long window.
bool has_left_outdated_pages(const PageTable& table, const AccessStream& stream) {
  const auto is_outdated = [&](size_t page) {
    return (table[to_block(page)].outdated & to_page_bit(page)) != 0;
  };
  return stream.length != 0 && !is_outdated(stream.last_page) &&
         is_outdated(stream.is_descending ? stream.span.begin : stream.span.end - 1);
}

// Returns how many of `page_count` pages from its latest fault `stream` may fetch. An access that
// fills the gaps between valid pages, such as the unwritten ends of a strip's rows, probably ends
// where those do. So its batches grow anew beyond them.
size_t limit_to_held_pages(const PageTable& table, AccessStream& stream, size_t page_count,
                           PageRange region) {
  const size_t page = stream.last_page;
  const PageRange reach = stream.is_descending ? PageRange{page - std::min(page, page_count), page}
                                               : PageRange{page, page + page_count};
  reach.intersect_with(region).for_each_block([&](BlockId block, PageMask pages) {
    pages &= table[block].valid;
    if (pages == 0) return;
    const size_t distance = stream.is_descending ? page - to_page(block, std::countr_zero(pages))
                                                 : to_page(block, std::bit_width(pages)) - page;
    stream.held_length = std::max(stream.held_length, stream.length + distance);
  });
  if (stream.held_length == 0) return page_count;
  const size_t unheld_length = subtract_saturating(stream.length, stream.held_length);
  return subtract_saturating(stream.held_length, stream.length) +
         std::max(3 * get_batch_page_count(unheld_length) / 2, size_t{kPagesPerBlock});
}

}  // namespace

ReadAhead::ReadAhead(const PageTable& table, UseEstimator& use, size_t max_page_count)
    : table_(table), use_(use), max_page_count_(std::min(max_page_count, kMaxBatchPageCount)) {
  // A plan has one sparse window and one sequential window.
  static_assert(kMaxSparseWindowBlockCount + 2 * kMaxBatchPageCount / kPagesPerBlock <=
                kMaxFetchBlockCount);
}

FetchPlan ReadAhead::plan_fetch(size_t page, PageRange region) {
  const BlockState& state = table_[to_block(page)];
  const PageMask page_bit = to_page_bit(page);
  current_stream_ = &sequential_streams_.find_stream(page);
  AccessStream& stream = *current_stream_;
  use_.record_traversal(stream.span);
  // A stream that was already running in this pass has not overshot, whatever pages it has passed.
  const bool is_running =
      std::exchange(stream.has_faulted_since_grant, true) && stream.length > stream.span.size();
  if (!is_running && has_left_outdated_pages(table_, stream)) {
    stream.length = stream.held_length = 0;
    stream.first_page = page;
  }

  const bool is_small_section = remaining_section_fault_count_ != 0;
  if (is_small_section) --remaining_section_fault_count_;
  const bool is_valid = (state.valid & page_bit) != 0;
  const bool is_held = (state.resident & page_bit) != 0;
  StridedAccess* strided_access =
      is_held || is_small_section ? nullptr : find_strided_access(stream, region);
  // Pages that others write cost traffic for as long as they are held.
  const size_t window_page_count = limit_page_count(
      (state.outdated & page_bit) != 0 ? stream.length / 4 : get_batch_page_count(stream.length));
  if (is_valid) return {.window = stream.get_window(page, window_page_count, region)};

  const size_t max_count =
      limit_to_held_pages(table_, stream, window_page_count + window_page_count / 2, region);
  FetchPlan plan{.window = stream.get_window(page, std::min(window_page_count, max_count), region)};
  const size_t prefetched_count =
      std::min(window_page_count / 2, subtract_saturating(max_count, plan.window.size()));
  add_invalid_pages(plan.pages, table_, plan.window, select_all_pages);
  if (const auto next_page = find_next_page(plan.window, stream.is_descending, region);
      next_page && prefetched_count != 0 && stream.length >= kMinPipelinedPageCount) {
    add_invalid_pages(plan.prefetched_pages, table_,
                      stream.get_window(*next_page, prefetched_count, region), select_all_pages);
  }
  if (is_small_section) return plan;
  if (strided_access != nullptr) add_strided_pages(plan, *strided_access, page, region);
  if (is_held) add_held_pages(plan, page, region);
  if (strided_access == nullptr && !is_held && stream.length == 0 &&
      max_page_count_ >= kPagesPerExtent) {
    use_.record_isolated_fault(page);
  }
  if (use_.is_accessed_randomly(to_block(page))) {
    add_invalid_pages(plan.pages, table_,
                      get_aligned_range(page, kPagesPerExtent).intersect_with(region),
                      select_all_pages);
  }
  return plan;
}

void ReadAhead::add_expected_pages(FetchPlan& plan, std::span<const PageRange> ranges) const {
  if (plan.pages.empty() || ranges.empty()) return;
  plan.prefetched_pages.clear();
  size_t remaining_count = max_page_count_;
  for (PageRange range : ranges) {
    range.end = std::min(range.end, range.begin + remaining_count);
    if (plan.pages.size() + range.size() / kPagesPerBlock + 2 > kMaxFetchBlockCount) return;
    add_invalid_pages(plan.pages, table_, range, select_all_pages);
    remaining_count -= range.size();
  }
}

void ReadAhead::finish_fault(const FetchPlan& plan, PageRange region) {
  // The stream's next fault comes after the pages that happen to be readable already.
  AccessStream& stream = *current_stream_;
  PageRange reach = plan.window;
  if (stream.is_descending) {
    reach.begin -= std::min<size_t>(reach.begin, kPagesPerBlock);
  } else {
    reach.end += kPagesPerBlock;
  }
  stream.span =
      table_.find_run(stream.last_page, reach.intersect_with(region), &BlockState::readable);
}

void ReadAhead::record_grant(bool is_barrier) {
  remaining_section_fault_count_ = is_barrier ? 0 : kSmallSectionFaultCount;
  sequential_streams_.record_grant();
  if (!is_barrier) return;
  for (StridedAccess& access : strided_accesses_) access.sweep = {};
}

ReadAhead::StridedAccess* ReadAhead::find_strided_access(const AccessStream& stream,
                                                         PageRange region) {
  const size_t page = stream.last_page;
  auto known = strided_accesses_.end();
  size_t min_distance = SIZE_MAX;
  for (auto access = strided_accesses_.begin(); access != strided_accesses_.end(); ++access) {
    if (access->region_begin != region.begin) continue;
    const size_t distance = access->pattern.find_distance(page).value_or(SIZE_MAX);
    if (distance >= min_distance) continue;
    min_distance = distance;
    known = access;
  }
  if (known != strided_accesses_.end()) {
    // A long stream outside the latest row crosses rows, or shows that they are separate arrays.
    if (stream.length >= kPagesPerBlock && known->pattern.find_row(page) != known->sweep.last_row) {
      strided_accesses_.erase(known);
      return nullptr;
    }
    strided_accesses_.splice(strided_accesses_.begin(), strided_accesses_, known);
    return &*known;
  }
  if (stream.length != 0) return nullptr;
  const std::span<const AccessStream> streams = sequential_streams_.get_streams();
  std::optional<StridePattern> pattern = detect_stride(streams, page, region);
  if (!pattern) return nullptr;
  if (strided_accesses_.size() == streams.size()) strided_accesses_.pop_back();
  return &strided_accesses_.emplace_front(StridedAccess{std::move(*pattern), region.begin});
}

void ReadAhead::add_strided_pages(FetchPlan& plan, StridedAccess& access, size_t page,
                                  PageRange region) {
  Sweep& sweep = access.sweep;
  const int64_t row = access.pattern.find_row(page);
  // A fault within the covered range widens the pattern, and only completes those rows.
  const bool is_advancing = !sweep.covered_range.contains_page(page);
  access.pattern.add_sample(row, page, !is_advancing);
  const size_t covered_size = sweep.covered_range.size();
  const size_t gap = sweep.covered_range.extend_to({page, page + 1}).size() - covered_size;
  const bool is_descending =
      covered_size != 0 && (row == sweep.last_row ? sweep.is_descending : row < sweep.last_row);
  if (covered_size == 0 || gap > covered_size / 2 + 2 * access.pattern.get_stride()) {
    sweep = {.covered_range = {page, page}, .first_page = page};
  }
  sweep.last_row = row;
  sweep.is_descending = is_descending;

  const auto select_pages = [&](BlockId block) {
    // A pattern outlives the use of its pages, so it omits dropped ones until one of them faults.
    const auto get_dropped_pages = [&](BlockId member) {
      return table_[member].outdated & ~table_[member].resident;
    };
    const bool is_dropped = (get_dropped_pages(to_block(page)) & to_page_bit(page)) != 0;
    return access.pattern.get_pages(block) & ~table_[block].valid &
           (is_dropped ? kAllPages : ~get_dropped_pages(block));
  };
  const size_t distance = std::max(page, sweep.first_page) - std::min(page, sweep.first_page);
  // Four rows have confirmed the pattern, so its batches grow fast at first. They overshoot into
  // pages that others write, so they end up half as large as sequential ones.
  const size_t page_count = limit_page_count(
      std::min({3 * sweep.fetched_page_count, is_advancing ? distance : SIZE_MAX,
                get_batch_page_count(sweep.fetched_page_count + kPagesPerExtent) / 2}));
  const PageRange window =
      find_sparse_window(page, sweep.is_descending, page_count,
                         is_advancing ? region : sweep.covered_range, select_pages);
  if (const auto next_page = find_next_page(window, sweep.is_descending, region);
      next_page && is_advancing && sweep.fetched_page_count >= kMinPipelinedPageCount) {
    add_invalid_pages(
        plan.prefetched_pages, table_,
        find_sparse_window(*next_page, sweep.is_descending, page_count, region, select_pages),
        select_pages);
  }
  sweep.fetched_page_count += add_invalid_pages(plan.pages, table_, window, select_pages);
  sweep.covered_range = sweep.covered_range.extend_to(window);
}

void ReadAhead::add_held_pages(FetchPlan& plan, size_t page, PageRange region) {
  // The access may skip held pages that were only read ahead.
  AccessStream& stream = held_page_streams_.find_stream(page, kPagesPerExtent);
  const bool is_probed = (table_[to_block(page)].probed & to_page_bit(page)) != 0;
  const auto select_pages = [&](BlockId block) {
    const BlockState& state = table_[block];
    return state.resident & ~state.valid & (is_probed ? kAllPages : ~state.probed);
  };
  const auto find_window = [&](size_t first_page, bool is_descending, size_t page_count) {
    return find_sparse_window(first_page, is_descending, page_count, region, select_pages);
  };
  // These batches cannot overshoot what the worker holds.
  const size_t page_count = std::min(2 * stream.served_page_count, max_page_count_);
  stream.span = find_window(page, stream.is_descending, page_count);
  if (stream.length == 0) stream.span = stream.span.extend_to(find_window(page, true, 0));
  if (const auto next_page = find_next_page(stream.span, stream.is_descending, region);
      next_page && stream.served_page_count >= kMinPipelinedPageCount) {
    add_invalid_pages(plan.prefetched_pages, table_,
                      find_window(*next_page, stream.is_descending, page_count), select_pages);
  }
  stream.served_page_count += add_invalid_pages(plan.pages, table_, stream.span, select_pages);
}

}  // namespace tidemark
