// Separates the library's system calls and clock readings from the application's.
#pragma once

#include <atomic>
#include <utility>

#include "restart/log/job_wait.h"

namespace tidemark {

// The number of LibraryScope objects of the calling thread.
inline constinit thread_local int library_depth [[gnu::tls_model("initial-exec")]] = 0;

// While one exists, the calling thread's system calls and clock readings are neither recorded nor
// replayed. It covers each API call and the fault handler; a LibraryThread needs none.
// Async-signal-safe.
class LibraryScope {
 public:
  LibraryScope() { ++library_depth; }
  LibraryScope(const LibraryScope&) = delete;
  LibraryScope& operator=(const LibraryScope&) = delete;
  ~LibraryScope() { --library_depth; }

 private:
  JobWaitScope wait_;
};

// The number of threads in the fault handler. A library thread can end their waits.
inline constinit std::atomic<int> faulting_thread_count = 0;

// Suspends the enclosing LibraryScope objects while the library calls a function of the
// application.
class ApplicationScope {
 public:
  ApplicationScope() : depth_(std::exchange(library_depth, 0)) {}
  ApplicationScope(const ApplicationScope&) = delete;
  ApplicationScope& operator=(const ApplicationScope&) = delete;
  ~ApplicationScope() { library_depth = depth_; }

 private:
  int depth_;
};

}  // namespace tidemark
