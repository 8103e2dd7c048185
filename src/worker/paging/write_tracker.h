// Decides which pages a write fault makes writable. See journal/decisions/write-tracking.md.
#pragma once

#include <chrono>
#include <thread>

#include "worker/paging/diff_stager.h"
#include "worker/prediction/stream_detector.h"

namespace tidemark {

// A fault costs as much as comparing dozens of pages, so it also opens the valid pages that a
// sequential stream is about to reach and those that were written together before. Guarded by the
// worker's mutex.
class WriteTracker {
 public:
  WriteTracker(WorkerContext& context, DiffStager& stager) : context_(context), stager_(stager) {}

  // Requires a readable `page` of `region`. The access may have to fault again.
  void handle_write_fault(size_t page, PageRange region);
  // Adds valid `pages` to the interval, before they are written. It changes no protection.
  void track_pages(BlockId block, PageMask pages);
  // Makes the next write to any page fault, and leaves the interval open.
  void protect_opened_pages();
  // Call after Committed, before the mutex is released.
  void close_interval();
  // Keeps later faults from opening the unwritten gaps between pages that have become exclusive.
  void clear_predictions(const std::vector<PageSet>& page_sets);
  const std::vector<BlockId>& get_opened_blocks() const { return opened_blocks_; }

 private:
  void detect_concurrent_writers();
  void open_pages(BlockId block, PageMask pages);
  void stream_previous_spans(PageRange span, size_t page, bool is_descending, PageRange region);

  void update_prediction(BlockId block, bool is_bulk_interval);
  // Call at the end of a bulk interval.
  void adapt_span_size();
  void trim_after_growth(size_t new_page_count, size_t changed_page_count);
  bool is_densely_predicted(PageRange extent) const;

  WorkerContext& context_;
  OwnedStates<WriteState> states_{context_.table};
  DiffStager& stager_;
  StreamDetector streams_{kPagesPerExtent};
  std::vector<BlockId> opened_blocks_;
  size_t opened_page_count_ = 0;
  std::thread::id last_writer_;
  // The most that a fault opens where pages are dense: a power of two from a block to an extent.
  size_t span_page_count_ = kPagesPerExtent;
  unsigned remaining_trim_count_ = 0;
  // Whether the previous bulk interval took kSlowBlockDuration of CPU time per opened block.
  bool is_kernel_slow_ = false;
  // Of the thread that ended the previous bulk interval.
  std::chrono::nanoseconds last_cpu_time_{};
  // With so few diffs nothing is worth streaming, and each fault opens as much as possible.
  bool is_omitting_most_diffs_ = false;
};

}  // namespace tidemark
