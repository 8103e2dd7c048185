#include "worker/restart/snapshot_cutter.h"

#include "restart/files/undo_interface.h"

namespace tidemark {
namespace {

// A rank that only reads has this long to reach the end of its barrier, where a checkpoint is
// possible.
constexpr std::chrono::seconds kCutTimeout{5};

}  // namespace

void SnapshotCutter::record_initialization(const InitializeRequest& request,
                                           const Initialized& reply) {
  needs_image_ = request.needs_snapshot_image && request.takes_checkpoints;
  first_arrival_count_ = arrival_count_ = reply.barrier_count;
}

bool SnapshotCutter::is_cut_due() const {
  const uint64_t count = uncut_barrier_count_;
  return needs_image_ && count != 0 &&
         count == context_.channel.get_node_memory().get_node_state().cut_barrier_count;
}

bool SnapshotCutter::is_cut_overdue() {
  const auto now = std::chrono::steady_clock::now();
  if (const uint64_t count = uncut_barrier_count_;
      std::exchange(timed_barrier_count_, count) != count) {
    overdue_time_ = now + kCutTimeout;
  }
  return now >= overdue_time_;
}

void SnapshotCutter::send_cut(const SnapshotCut& cut) {
  if (!is_cut_due()) return;
  context_.channel.send_replay_report(cut);
  const WorkerReply reply = context_.channel.receive_reply();
  // Until now, another thread that is about to change a file finds the cut due, and waits.
  uncut_barrier_count_ = 0;
  unwrap_reply<Acknowledged>(reply);
}

// The node has the log up to the last output, because each output waits for that.
void SnapshotCutter::cut_input_log() {
  if (!is_cut_due()) return;
  const SnapshotCut cut{.used_paths = format_used_paths()};
  const WorkerLock lock(context_.mutex);
  // A worker that has failed must still be able to write its error.
  if (context_.failure) return;
  try {
    send_cut(cut);
  } catch (const WorkerError&) {
    context_.record_failure();
  }
}

}  // namespace tidemark
