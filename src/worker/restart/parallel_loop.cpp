#include "worker/restart/parallel_loop.h"

#include <system_error>
#include <utility>

#include "common/posix.h"

namespace tidemark {

ParallelLoop::~ParallelLoop() {
  if (is_destroying_restored_objects) {
    discard_waiters(work_available_);
    return;
  }
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  work_available_.notify_all();
}

void ParallelLoop::start_helpers(unsigned thread_count) try {
  while (helpers_.size() < thread_count)
    helpers_.emplace_back("tidemark-hash", [this](const std::stop_token&) { run_helper(); });
} catch (const std::system_error&) {
  // At ulimit -u or -v, the calling thread runs more of the iterations.
  return;
}

void ParallelLoop::run_loop(size_t count, const std::function<void(size_t)>& body) {
  std::unique_lock lock(mutex_);
  body_ = &body;
  count_ = count;
  next_index_ = 0;
  lock.unlock();
  work_available_.notify_all();
  run_iterations();
  lock.lock();
  helpers_finished_.wait(lock, [this] { return active_helper_count_ == 0; });
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void ParallelLoop::run_helper() {
  std::unique_lock lock(mutex_);
  for (;;) {
    work_available_.wait(lock, [this] { return is_stopping_ || next_index_ < count_; });
    if (is_stopping_) return;
    ++active_helper_count_;
    lock.unlock();
    run_iterations();
    lock.lock();
    if (--active_helper_count_ == 0) helpers_finished_.notify_one();
  }
}

void ParallelLoop::run_iterations() {
  for (size_t index = next_index_++; index < count_; index = next_index_++) {
    try {
      (*body_)(index);
    } catch (const std::exception&) {
      const std::scoped_lock lock(mutex_);
      if (!error_) error_ = std::current_exception();
    }
  }
}

}  // namespace tidemark
