// Only the initial thread can take a checkpoint, and a restored process resumes on it. If another
// thread synchronizes, the initial one takes the checkpoint in the handler of kSuspendSignal.
#pragma once

#include <csignal>
#include <functional>

namespace tidemark {

// Keeps the initial thread in that handler, so that it logs no call between a checkpoint and its
// commit. It does nothing on the initial thread, or unless that is in one of the program's futex
// waits without a timeout. Only the synchronizing thread creates one, with blocked signals.
class InitialThreadScope {
 public:
  // If `may_wait`, the initial thread has up to 2 s to reach such a wait.
  explicit InitialThreadScope(bool may_wait);
  InitialThreadScope(const InitialThreadScope&) = delete;
  InitialThreadScope& operator=(const InitialThreadScope&) = delete;
  ~InitialThreadScope();  // NOLINT(performance-trivially-destructible): only in unsupported.cpp.
};

// Calls `function` on the thread that an InitialThreadScope keeps, or else on the calling one.
// Passes its exception on.
void run_on_initial_thread(const std::function<void()>& function);

// The handler of kSuspendSignal calls this, and returns if it returns true.
bool handle_initial_thread_request(const siginfo_t& info, const void* context);

}  // namespace tidemark
