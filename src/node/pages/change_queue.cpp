#include "node/pages/change_queue.h"

#include <pthread.h>

#include "common/progress.h"

namespace tidemark {
namespace {

// A batch with this much work is submitted at once, so that several threads share large diffs.
constexpr size_t kMaxBatchSizeBytes = kBlockSize / 2;
// Beyond this the caller writes the block's changes itself, which bounds the backlog (I6).
constexpr uint32_t kMaxPendingDiffCount = 16;

}  // namespace

ChangeQueue::ChangeQueue(const NodeMemory& memory, unsigned thread_count,
                         std::function<void(const PageChange&)> write_change)
    : memory_(memory), write_change_(std::move(write_change)) {
  for (unsigned index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { run_background_thread(); });
  }
}

ChangeQueue::~ChangeQueue() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  work_available_.notify_all();
}

std::shared_ptr<ChangeQueue::Task> ChangeQueue::find_last_task(BlockId block) const {
  if (!is_pending(block)) return nullptr;
  const uint64_t offset = last_sequences_.find(block)->second - batches_.front()->first_sequence;
  const std::shared_ptr<Batch>& batch = batches_[offset / Batch::kMaxCapacity];
  return {batch, &batch->tasks[offset % Batch::kMaxCapacity]};
}

void ChangeQueue::add_change(BlockId block, PageChange change, size_t size_bytes) {
  std::atomic<uint32_t>& pending_count = memory_.get_block_state(block).pending_diff_count;
  if (pending_count >= kMaxPendingDiffCount) finish_block(block);
  if (!std::exchange(is_last_batch_open_, true)) {
    // The changes of one commit have similar sizes.
    const size_t capacity =
        std::min(kMaxBatchSizeBytes / (size_bytes + 1) + 1, Batch::kMaxCapacity);
    batches_.push_back(std::make_shared<Batch>(next_sequence_, capacity));
    next_sequence_ += Batch::kMaxCapacity;
  }
  Batch& batch = *batches_.back();
  Task& task = batch.tasks[batch.task_count];
  task.block = block;
  task.predecessor = find_last_task(block);
  task.change = std::move(change);
  last_sequences_[block] = batch.first_sequence + batch.task_count++;
  ++pending_count;
  batch.size_bytes += size_bytes;
  if (batch.task_count == batch.tasks.size() || batch.size_bytes >= kMaxBatchSizeBytes) {
    submit_changes();
  }
}

void ChangeQueue::submit_changes() {
  free_written_batches();
  if (!std::exchange(is_last_batch_open_, false)) return;
  const std::lock_guard lock(mutex_);
  submitted_batches_.push_back(batches_.back());
  work_available_.notify_one();
}

void ChangeQueue::free_written_batches() {
  if (batches_.empty()) return;
  while (!batches_.empty() && batches_.front()->is_written) batches_.pop_front();
  if (batches_.empty()) last_sequences_.clear();
}

void ChangeQueue::finish_block(BlockId block) {
  if (const std::shared_ptr<Task> task = find_last_task(block)) write_task(*task);
}

void ChangeQueue::finish_all_blocks() {
  submit_changes();
  for (const std::shared_ptr<Batch>& batch : batches_) write_batch(*batch);
}

void ChangeQueue::write_task(Task& task) {
  record_progress();
  if (State state = State::queued; !task.state.compare_exchange_strong(state, State::claimed)) {
    if (state == State::written) return;
    ++waiter_count_;
    std::unique_lock lock(mutex_);
    task_written_.wait(lock, [&] { return task.state == State::written; });
    --waiter_count_;
    return;
  }
  if (const std::shared_ptr<Task> predecessor = std::move(task.predecessor)) {
    write_task(*predecessor);
  }
  write_change_(std::exchange(task.change, {}));
  --memory_.get_block_state(task.block).pending_diff_count;
  task.state = State::written;
  if (waiter_count_ == 0) return;
  const std::lock_guard lock(mutex_);
  task_written_.notify_all();
}

void ChangeQueue::write_batch(Batch& batch) {
  for (Task& task : std::span(batch.tasks).first(batch.task_count)) write_task(task);
  batch.is_written = true;
}

void ChangeQueue::run_background_thread() {
  ::pthread_setname_np(::pthread_self(), "tidemark-apply");
  for (std::unique_lock lock(mutex_);; lock.lock()) {
    work_available_.wait(lock, [this] { return is_stopping_ || !submitted_batches_.empty(); });
    if (is_stopping_) return;
    const std::shared_ptr<Batch> batch = std::move(submitted_batches_.front());
    submitted_batches_.pop_front();
    lock.unlock();
    write_batch(*batch);
  }
}

}  // namespace tidemark
