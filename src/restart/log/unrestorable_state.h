// Process state that no checkpoint restores. A process that has any takes no further checkpoint.
#pragma once

#include "restart/log/log_state.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {

// Thread-safe and async-signal-safe, except for find_reason().
class UnrestorableState {
 public:
  // It has no effect in a child process, which may share this object after vfork().
  void record_reason(const FixedMessage& reason);
  std::optional<std::string> find_reason() const;

  // Returns `execute()`, and records `reason` unless that is an error. No checkpoint is possible
  // in between.
  template <class Function>
  long run_call(const FixedMessage& reason, Function&& execute) {
    if (is_child_process()) return execute();
    const CallScope scope(running_call_count_);
    const long result = execute();
    if (result >= 0) record_reason(reason);
    return result;
  }

 private:
  // Cancellation unwinds it.
  struct CallScope {
    explicit CallScope(std::atomic<int>& count) : count(count) { ++count; }
    ~CallScope() { --count; }
    std::atomic<int>& count;
  };

  static bool is_child_process();

  FirstReason reason_;
  std::atomic<int> running_call_count_ = 0;
};

inline constinit UnrestorableState unrestorable_state;

FixedMessage describe_unrestorable_call(long number, const SystemCallArguments& arguments);

}  // namespace tidemark
