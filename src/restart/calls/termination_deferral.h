// The calls of a handler that has interrupted a RecordingScope cannot be logged. A handler of
// SIGTERM usually precedes a restart, which needs them, so it runs after that scope or inside its
// wait.
#pragma once

#include <csignal>
#include <optional>

#include "restart/calls/call.h"
#include "restart/calls/library_scope.h"

namespace tidemark {

// Covers the execution of a call that is being recorded.
class ExecutionScope {
 public:
  explicit ExecutionScope(const Call& call);
  ExecutionScope(const ExecutionScope&) = delete;
  ExecutionScope& operator=(const ExecutionScope&) = delete;
  ~ExecutionScope();
};

// Covers the application's handler of `signal`, which may leave it with longjmp().
class HandlerScope {
 public:
  explicit HandlerScope(int signal);
  HandlerScope(const HandlerScope&) = delete;
  HandlerScope& operator=(const HandlerScope&) = delete;
  ~HandlerScope();

 private:
  const Call* interrupted_call_;
  bool was_deferring_;
  bool is_recorded_;
  // The log has the entry of this handler; see kTerminationHandlerNumber.
  bool has_marker_ = false;
  std::optional<ApplicationScope> application_scope_;
};

// Returns whether the signal is a SIGTERM that send_deferred_termination() will send again.
bool try_defer_termination(const siginfo_t& info, const void* context);

}  // namespace tidemark
