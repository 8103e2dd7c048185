// Spreads a commit's pass over its pages across the cores on which the program's threads now wait.
#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <vector>

#include "restart/system/library_thread.h"

namespace tidemark {

// One thread at a time calls it.
class ParallelLoop {
 public:
  ~ParallelLoop();

  // Starts up to `thread_count` helpers, under the conditions of LibraryThread.
  void start_helpers(unsigned thread_count);
  // Calls body(index) for each index below `count`, on this thread and on the helpers. Returns once
  // no call is running, and rethrows the first exception of one.
  void run_loop(size_t count, const std::function<void(size_t)>& body);

 private:
  void run_helper();
  void run_iterations();

  // These two change only while no helper is active.
  const std::function<void(size_t)>* body_ = nullptr;
  size_t count_ = 0;
  std::atomic<size_t> next_index_ = 0;

  // It guards the following members.
  std::mutex mutex_;
  std::condition_variable work_available_;
  std::condition_variable helpers_finished_;
  unsigned active_helper_count_ = 0;
  bool is_stopping_ = false;
  std::exception_ptr error_;
  std::vector<LibraryThread> helpers_;
};

}  // namespace tidemark
