#include "restart/dispatch/external_termination.h"

#include <ucontext.h>

#include "restart/dispatch/shell_commands.h"
#include "restart/files/undo_journal.h"
#include "restart/image/process_image.h"
#include "restart/log/unrestorable_state.h"
#include "restart/signals/deferred_signals.h"

namespace tidemark {
namespace {

bool is_external_termination(const siginfo_t& info) {
  return info.si_code != SI_TIMER && !is_own_signal(info) &&
         get_real_process_id() == log_state.process_id;
}

// Returns the previous mask.
unsigned long set_signal_mask(unsigned long mask) {
  unsigned long previous_mask = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &mask, &previous_mask, sizeof mask);
  return previous_mask;
}

void accept_termination() {
  const bool has_command = is_in_shell_command();
  const bool is_replayable = is_log_active() || is_log_stopped_for_subprocess();
  log_state.options.accept_termination(is_replayable && !has_command);
  const FixedMessage reason("the program has received SIGTERM{}",
                            has_command ? " while it waited for a subprocess" : "");
  unrestorable_state.record_reason(reason);
  // The next output or commit tells the backup.
  log_state.unreplayable_reason.set_reason(reason);
  accept_unlogged_outputs();
}

}  // namespace

void accept_handled_termination(const siginfo_t& info, const void* context) {
  const unsigned long mask = set_signal_mask(~to_signal_bit(SIGSYS));
  if (is_external_termination(info)) accept_termination();
  const unsigned long interrupted_mask =
      static_cast<const ucontext_t*>(context)->uc_sigmask.__val[0];
  set_signal_mask(mask & (interrupted_mask | ~to_signal_bit(kSuspendSignal)));
}

bool accept_dequeued_termination(const siginfo_t& info, int process_id) {
  if (!is_external_termination(info)) return true;
  const unsigned long mask = set_signal_mask(~to_signal_bit(SIGSYS));
  const bool is_recipient = log_state.process_id == process_id;
  if (is_recipient && !log_state.is_detached) accept_termination();
  set_signal_mask(mask);
  return is_recipient && !log_state.is_detached;
}

}  // namespace tidemark
