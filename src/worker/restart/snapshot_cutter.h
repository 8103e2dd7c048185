// The worker's part of a SnapshotCut. See docs/design/process-snapshots.md.
#pragma once

#include <atomic>
#include <chrono>

#include "worker/paging/worker_context.h"

namespace tidemark {

// A cut is due from the release of a barrier with a snapshot, and precedes the rank's departure
// from that barrier. Callers block asynchronous signals, and the functions throw like those of
// Engine.
class SnapshotCutter {
 public:
  explicit SnapshotCutter(WorkerContext& context) : context_(context) {}

  // The synchronizing thread calls these four.
  void record_initialization(const InitializeRequest& request, const Initialized& reply);
  void record_resumed_barrier() { uncut_barrier_count_ = arrival_count_; }
  void record_arrival() { uncut_barrier_count_ = ++arrival_count_; }
  void record_departure() { uncut_barrier_count_ = 0; }

  // These two are async-signal-safe.
  bool is_cut_due() const;
  // See UndoJournalOptions. An earlier process may have made the cut of the first barrier.
  bool precedes_cut(uint64_t barrier_count) const {
    return barrier_count > first_arrival_count_ && barrier_count == uncut_barrier_count_;
  }
  // For the initial thread, while a cut is due: whether its first such call was long ago.
  bool is_cut_overdue();
  // Requires the mutex, for which the outputs of all threads of a protected rank wait. It does
  // nothing unless a cut is due.
  void send_cut(const SnapshotCut& cut);
  // Makes a cut without a checkpoint, if one is due. Any thread calls it without the mutex.
  void cut_input_log();

 private:
  WorkerContext& context_;
  bool needs_image_ = false;
  uint64_t first_arrival_count_ = 0;
  uint64_t arrival_count_ = 0;
  // It is `arrival_count_` from an arrival until its cut or the departure, and otherwise 0.
  std::atomic<uint64_t> uncut_barrier_count_ = 0;
  // The cut of this barrier is overdue at that time.
  uint64_t timed_barrier_count_ = 0;
  std::chrono::steady_clock::time_point overdue_time_;
};

}  // namespace tidemark
