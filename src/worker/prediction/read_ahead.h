// Decides which pages a fault fetches. See journal/decisions/worker-read-ahead.md.
#pragma once

#include <list>
#include <map>

#include "worker/prediction/stride_predictor.h"
#include "worker/prediction/use_estimator.h"

namespace tidemark {

struct FetchPlan {
  // The invalid pages to fetch. It is empty if the faulting page is valid.
  std::map<BlockId, PageMask> pages;
  // The invalid pages that the next fault of the same access is expected to fetch.
  std::map<BlockId, PageMask> prefetched_pages;
  // The consecutive pages that the access is expected to touch next. It has the faulting page.
  PageRange window;
};

// A fetch costs a round trip, so a fault fetches a batch that grows while its access continues. The
// batch follows a sequential stream, a stride, the pages that the worker already holds, or random
// accesses within an extent. Guarded by the worker's mutex.
class ReadAhead {
 public:
  // A batch has about `max_page_count` pages at most.
  ReadAhead(const PageTable& table, UseEstimator& use, size_t max_page_count);

  // Call for each fault on a `page` of `region` that is not readable, and then finish_fault().
  FetchPlan plan_fetch(size_t page, PageRange region);
  // Adds the start of `ranges`, which the access is known to need, unless `plan` fetches nothing.
  void add_expected_pages(FetchPlan& plan, std::span<const PageRange> ranges) const;
  // Call when the pages of `plan` are readable.
  void finish_fault(const FetchPlan& plan, PageRange region);
  void record_grant(bool is_barrier);

 private:
  // One traversal of a pattern's rows between two barriers.
  struct Sweep {
    PageRange covered_range;
    size_t first_page = 0;
    size_t fetched_page_count = 0;
    int64_t last_row = 0;
    bool is_descending = false;
  };

  struct StridedAccess {
    StridePattern pattern;
    size_t region_begin = 0;
    Sweep sweep;
  };

  size_t limit_page_count(size_t page_count) const {
    return std::clamp<size_t>(page_count, 1, max_page_count_);
  }
  // Returns the known or new strided access that explains the latest fault of `stream`, or null.
  StridedAccess* find_strided_access(const AccessStream& stream, PageRange region);
  void add_strided_pages(FetchPlan& plan, StridedAccess& access, size_t page, PageRange region);
  void add_held_pages(FetchPlan& plan, size_t page, PageRange region);

  const PageTable& table_;
  UseEstimator& use_;
  size_t max_page_count_;
  StreamDetector sequential_streams_{0};
  AccessStream* current_stream_ = nullptr;
  // These streams pass over the invalid pages that the worker holds, whatever their pattern is.
  StreamDetector held_page_streams_{kMaxStridePageCount};
  // The most recently used one is first.
  std::list<StridedAccess> strided_accesses_;
  // This many further faults are taken for those of a small critical section.
  unsigned remaining_section_fault_count_ = 0;
};

}  // namespace tidemark
