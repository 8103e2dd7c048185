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

// Precedes each commit and grant, on the synchronizing thread. It makes four system calls per idle
// thread.
void check_other_threads(ThreadRule rule);

}  // namespace tidemark
