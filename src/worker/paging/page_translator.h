// Learns the PageOrder of each region, and translates the pages of requests and replies.
// See docs/design/page-order.md.
#pragma once

#include "worker/paging/diff_gatherer.h"
#include "worker/prediction/row_detector.h"

namespace tidemark {

// An unplaced region is zero and has no order yet. The worker *probes* it: each fault gets one
// *provisional* zero page, of which the node knows nothing, and the addresses of those faults
// reveal the rows. A probe ends before any request or grant can concern the region, and the next
// grant invalidates its pages. All arguments and results have view pages. Guarded by the worker's
// mutex.
class PageTranslator {
 public:
  explicit PageTranslator(WorkerContext& context) : context_(context) {}

  // Call before the first fetch of an invalid `page`, which `fault_offset` is within if the program
  // has accessed it. Returns true if the caller must install a zero page instead.
  bool admit_provisional_page(size_t page, std::optional<size_t> fault_offset);
  // Both wait for the placement of all probed regions. The second does nothing unless one of those
  // contains `block`.
  void end_probes();
  void end_probe(BlockId block);

  Fetched fetch_pages(FetchRequest request);
  void queue_drop(std::vector<PageSet> page_sets);
  // Also adds the provisional pages to the invalid ones.
  void translate_grant(Granted& grant);
  DiffGatherer& get_gatherer() { return gatherer_; }
  void remove_region(PageRange pages);

 private:
  struct Probe {
    PageRange region;
    size_t first_page = 0;
    RowDetector detector;
  };

  Probe* find_probe(size_t page);
  bool is_placed(size_t page) const;
  void request_orders(OrderRequest request);
  // Keeps the order of the requests that name one page. Call before a request for `items`.
  template <class Item>
  void flush_earlier_stages(const std::vector<Item>& items);

  WorkerContext& context_;
  DiffGatherer gatherer_{context_};
  // The first pages of the regions whose orders are known, by their end pages.
  std::map<size_t, size_t> placed_regions_;
  std::vector<Probe> probes_;
  std::map<BlockId, PageMask> provisional_pages_;
};

}  // namespace tidemark
