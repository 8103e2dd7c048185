// Separates the library's system calls and clock readings from the application's.
#pragma once

namespace tidemark {

// The number of LibraryScope objects of the calling thread.
inline constinit thread_local int library_depth [[gnu::tls_model("initial-exec")]] = 0;
// Whether the RDTSC instruction faults while the calling thread is outside every LibraryScope.
inline constinit thread_local bool is_timestamp_trapped [[gnu::tls_model("initial-exec")]] = false;

void set_timestamp_trap(bool is_enabled);

// While one exists, the calling thread's system calls and clock readings are neither recorded nor
// replayed. It covers each API call, the fault handler, and the whole life of a library thread.
// Async-signal-safe.
class LibraryScope {
 public:
  LibraryScope() {
    if (library_depth++ == 0 && is_timestamp_trapped) set_timestamp_trap(false);
  }
  LibraryScope(const LibraryScope&) = delete;
  LibraryScope& operator=(const LibraryScope&) = delete;
  ~LibraryScope() {
    if (--library_depth == 0 && is_timestamp_trapped) set_timestamp_trap(true);
  }
};

// Suspends the enclosing LibraryScope objects while the library calls a function of the
// application.
class ApplicationScope {
 public:
  ApplicationScope() : depth_(library_depth) {
    library_depth = 0;
    if (depth_ != 0 && is_timestamp_trapped) set_timestamp_trap(true);
  }
  ApplicationScope(const ApplicationScope&) = delete;
  ApplicationScope& operator=(const ApplicationScope&) = delete;
  ~ApplicationScope() {
    if (depth_ != 0 && is_timestamp_trapped) set_timestamp_trap(false);
    library_depth = depth_;
  }

 private:
  int depth_;
};

}  // namespace tidemark
