#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <variant>
#include <vector>

#include "channel/node_memory.h"
#include "node/pages/deferred_copies.h"
#include "protocol/types/block_map.h"

namespace tidemark {

using PageChange = std::variant<BlockDiff, WorkerPages>;

// Lets background threads write changes, in order within each block, and maintains the blocks'
// pending_diff_count. One thread calls it.
//
// A commit of column strips has tens of thousands of small diffs, so the threads receive them in
// batches. Each change names its predecessor in its block, and any thread that needs a change
// writes it and its predecessors, unless another one has claimed them.
class ChangeQueue {
 public:
  // Any thread calls `write_change`. `memory` must outlive the queue.
  ChangeQueue(const NodeMemory& memory, unsigned thread_count,
              std::function<void(const PageChange&)> write_change);
  ~ChangeQueue();

  // `size_bytes` estimates the work.
  void add_change(BlockId block, PageChange change, size_t size_bytes);
  // Hands the changes of the preceding calls to the background threads.
  void submit_changes();
  // These two write the pending changes on the calling thread, and wait for the claimed ones.
  void finish_block(BlockId block);
  void finish_all_blocks();

 private:
  enum class State : uint8_t { queued, claimed, written };
  struct Task {
    BlockId block{};
    std::atomic<State> state = State::queued;
    // Only the thread that has claimed the task accesses these two.
    std::shared_ptr<Task> predecessor;
    PageChange change;
  };
  struct Batch {
    Batch(uint64_t first_sequence, size_t capacity)
        : first_sequence(first_sequence), tasks(capacity) {}
    static constexpr size_t kMaxCapacity = 256;

    const uint64_t first_sequence;
    size_t task_count = 0;
    size_t size_bytes = 0;
    std::atomic<bool> is_written = false;
    std::vector<Task> tasks;
  };

  bool is_pending(BlockId block) const {
    return memory_.get_block_state(block).pending_diff_count != 0;
  }
  void free_written_batches();
  // Returns the block's last task, or null if the block has no pending change.
  std::shared_ptr<Task> find_last_task(BlockId block) const;
  void write_task(Task& task);
  void write_batch(Batch& batch);
  void run_background_thread();

  const NodeMemory& memory_;
  const std::function<void(const PageChange&)> write_change_;
  // Per block, the sequence number of its last task. Batch n has the numbers from n * kMaxCapacity.
  BlockMap<uint64_t> last_sequences_;
  // The consecutive batches from the oldest unwritten one. Only the last may be unsubmitted.
  std::deque<std::shared_ptr<Batch>> batches_;
  uint64_t next_sequence_ = 0;
  bool is_last_batch_open_ = false;

  std::mutex mutex_;
  std::condition_variable work_available_;
  std::condition_variable task_written_;
  std::atomic<unsigned> waiter_count_ = 0;
  std::deque<std::shared_ptr<Batch>> submitted_batches_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace tidemark
