// The functions of the layer `threads` that the worker calls. The rules of call_log.h apply.
#pragma once

namespace tidemark {

// How another thread that has run affects the next commit.
enum class ThreadRule {
  // The commit needs a checkpoint.
  strict,
  // It needs one unless all other threads become idle within 100 ms. A replay then trusts their
  // order, and compares the results.
  relaxed,
  // The recorded process has found them idle, so the call waits until they are.
  replay,
};

// Calls prepare_openmp_runtime(), which may suspend the other threads. If they were idle, they are
// idle again on return, so that the first checkpoint does not take them for active ones.
void prepare_threads(bool is_openmp_ordered, unsigned core_count);

// Precedes each commit and grant, on the synchronizing thread. It makes nine system calls per idle
// thread.
void check_other_threads(ThreadRule rule);

// Follows check_other_threads(). It ignores the library's threads and an idle OpenMP pool.
bool has_other_threads();

}  // namespace tidemark
