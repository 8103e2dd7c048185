// The lock of the path tables, which any thread may use, also in a signal handler.
#pragma once

#include <csignal>
#include <mutex>

#include "restart/log/library_scope.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {

inline constinit std::mutex paths_mutex;

// With signals blocked, no handler waits for its own thread, and no image has the mutex locked.
template <class Function>
void run_with_path_lock(Function&& function) {
  const unsigned long signals = ~to_signal_bit(SIGSYS);
  unsigned long old_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &signals, &old_signals, sizeof signals);
  {
    const LibraryScope scope;
    const std::scoped_lock lock(paths_mutex);
    function();
  }
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &old_signals, nullptr, sizeof old_signals);
}

}  // namespace tidemark
