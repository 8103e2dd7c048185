#include "restart/dispatch/unlogged_calls.h"

#include <sched.h>

#include "restart/descriptors/descriptor_table.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/log/allow_list.h"
#include "restart/log/executable_link.h"
#include "restart/log/unrestorable_state.h"
#include "restart/process/process_attributes.h"
#include "restart/process/shared_mappings.h"
#include "restart/process/translated_calls.h"
#include "restart/signals/timer_overruns.h"
#include "restart/signals/wait_signals.h"
#include "restart/signals/watchdog.h"

namespace tidemark {
namespace {

long run_process_local_call(int number, const SystemCallArguments& arguments) {
  const auto execute = [&] { return execute_translated_call(number, arguments); };
  if (number == SYS_pause) return SignalWait(nullptr).run_wait(execute);
  const long result = execute();
  if (result < 0) return result;
  const auto timer_id = static_cast<int>(arguments[0]);
  if (number == SYS_timer_settime || number == SYS_timer_delete)
    timer_overruns.set_count(timer_id, 0);
  return number == SYS_timer_getoverrun && result == 0 ? timer_overruns.get_count(timer_id)
                                                       : result;
}

long change_protection(const SystemCallArguments& arguments) {
  const auto address = static_cast<uintptr_t>(arguments[0]);
  const AddressRange range{address, address + arguments[1]};
  // A checkpoint between the first check and the call starts another log.
  shared_mappings.check_write_access(range);
  const long result = invoke_system_call(SYS_mprotect, arguments);
  shared_mappings.check_write_access(range);
  return result;
}

// A checkpoint may come between the call and either mark.
long change_mapping_flag(const SystemCallArguments& arguments) {
  record_memory_advice();
  const long result = invoke_system_call(SYS_madvise, arguments);
  record_memory_advice();
  return result;
}

long run_unrestorable_call(int number, const SystemCallArguments& arguments) {
  const FixedMessage reason = describe_unrestorable_call(number, arguments);
  return unrestorable_state.run_call(reason, [&] {
    disable_replay(reason);
    if (number == SYS_execve) {
      if (const auto result = execute_on_executable_link(number, arguments, 0)) return *result;
    }
    return execute_translated_call(number, arguments);
  });
}

}  // namespace

long run_unlogged_call(int number, const SystemCallArguments& arguments) {
  const StateRule rule = find_state_rule(number, arguments);
  if (rule == StateRule::mapping_flag)
    return number == SYS_mprotect ? change_protection(arguments) : change_mapping_flag(arguments);
  const FixedMessage reason("the program made the system call with number {}", number);
  const auto execute = [&] { return execute_translated_call(number, arguments); };
  switch (rule) {
    case StateRule::process_local:
      if (const auto result = try_run_watchdog_call(number, arguments)) return *result;
      require_commit_checkpoint(reason);
      return run_process_local_call(number, arguments);
    case StateRule::external_input:
      track_unlogged_input(reason);
      return execute();
    case StateRule::external_effect:
      disable_replay(reason);
      return execute();
    default:
      return run_unrestorable_call(number, arguments);
  }
}

long run_unreplayable_call(const Call& call) {
  const bool is_control = call.number == SYS_ioctl || call.number == SYS_fcntl;
  // Such a descriptor prevents checkpoints, and its state ends with it.
  const bool is_restorable =
      find_state_rule(call.number, call.arguments) != StateRule::unrestorable ||
      (is_control && get_descriptor_status(call.get_descriptor()).kind == DescriptorKind::other);
  if (!is_restorable) return run_unrestorable_call(call.number, call.arguments);
  disable_replay(FixedMessage("the program called {}", call.name));
  return call.execute_call();
}

void check_thread_flags(long flags) {
  constexpr long kSharedResources = CLONE_FS | CLONE_FILES;
  if ((flags & kSharedResources) == kSharedResources) return;
  const FixedMessage reason("a thread of the program has its own descriptors or working directory");
  unrestorable_state.record_reason(reason);
  disable_replay(reason);
}

}  // namespace tidemark
