// The calls of a handler that has interrupted a RecordingScope cannot be logged. The handler of
// another process's or a timer's signal therefore runs after that scope, or inside its wait.
#pragma once

#include <csignal>
#include <optional>

#include "restart/log/call.h"
#include "restart/log/library_scope.h"

namespace tidemark {

// Covers the execution of a call that is being recorded.
class ExecutionScope {
 public:
  explicit ExecutionScope(const Call& call);
  ExecutionScope(const ExecutionScope&) = delete;
  ExecutionScope& operator=(const ExecutionScope&) = delete;
  ~ExecutionScope();
};

// Covers the application's handler of a signal, which may leave it with longjmp().
class HandlerScope {
 public:
  // Unless `is_application_signal`, the handler counts as part of the code that it has interrupted.
  explicit HandlerScope(bool is_application_signal);
  HandlerScope(const HandlerScope&) = delete;
  HandlerScope& operator=(const HandlerScope&) = delete;
  ~HandlerScope();

 private:
  const Call* interrupted_call_;
  // The return from the handler blocks these signals again.
  unsigned long outer_blocked_mask_;
  bool was_deferring_;
  bool was_in_handler_;
  bool is_recorded_;
  std::optional<ApplicationScope> application_scope_;
};

// Whether the calling thread has a HandlerScope, or has left one with longjmp().
bool is_in_signal_handler();
// Call where the thread is in no handler.
void forget_abandoned_handlers();

// Returns whether the signal is pending again, and blocked until unblock_deferred_signals() or
// the end of the interrupted allocation.
bool try_block_signal(const siginfo_t& info, void* context);

// Sends and unblocks the signals that try_block_signal() has deferred.
void unblock_deferred_signals();

}  // namespace tidemark
