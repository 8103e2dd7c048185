// Fetches pages on faults, and invalidates or refreshes them on grants.
#pragma once

#include "worker/paging/page_evictor.h"
#include "worker/prediction/read_ahead.h"

namespace tidemark {

// Guarded by the worker's mutex.
class PageFetcher {
 public:
  PageFetcher(WorkerContext& context, PageTranslator& translator, PageEvictor& evictor)
      : context_(context), translator_(translator), evictor_(evictor) {}

  // Makes `page` and its read-ahead within `region` readable. The access may have to fault again.
  // A fetch also reads `expected_pages` ahead, which are in `region`. `fault_offset` is that of
  // the program's access within `page`.
  void handle_read_fault(size_t page, PageRange region,
                         std::span<const PageRange> expected_pages = {},
                         std::optional<size_t> fault_offset = std::nullopt);

  // Call before sending a request that Granted answers.
  void expect_grant() { has_fetched_during_wait_ = false; }
  void apply_grant(Granted grant);

 private:
  void install_provisional_page(size_t page);
  void fetch_pages(const FetchPlan& plan, size_t faulting_page);
  void probe_updated_pages(BlockId block, PageMask pages, UpdateKind kind);
  // Returns the resident pages of `set` that are worth keeping, and adds the others to `unused`.
  PageMask select_kept_pages(PageSet set, bool ends_probes, std::vector<PageSet>& unused);
  void invalidate_pages(BlockId block, PageMask pages);

  WorkerContext& context_;
  PageTranslator& translator_;
  PageEvictor& evictor_;
  ReadAhead read_ahead_{context_.table, context_.use, context_.get_max_window_page_count()};
  bool has_fetched_during_wait_ = false;
  uint64_t barrier_count_ = 0;
};

}  // namespace tidemark
