#include "worker/process/signal_dispatcher.h"

#include <pthread.h>
#include <sys/wait.h>

#include <array>
#include <atomic>

#include "common/posix.h"
#include "interpose/redirection.h"
#include "restart/dispatch/call_log.h"
#include "restart/system/raw_system_call.h"
#include "worker/process/exit_reporter.h"
#include "worker/process/process_identity.h"
#include "worker/process/termination.h"

namespace tidemark {
namespace {

using SignalAction = struct sigaction;

// The application's action is replaced without a lock, which a forked child could inherit held.
// A slot is reused only after as many further replacements as there are slots.
class ApplicationAction {
 public:
  SignalAction get_action() const { return slots_[current_index_]; }
  SignalAction exchange_action(const SignalAction& action) {
    const size_t index = ++replacement_count_ % slots_.size();
    slots_[index] = action;
    return slots_[current_index_.exchange(index)];
  }

 private:
  std::array<SignalAction, 64> slots_{};
  std::atomic<size_t> replacement_count_ = 0;
  std::atomic<size_t> current_index_ = 0;
};

struct SharedSignal {
  LibrarySignalHandler library_handler = nullptr;
  ApplicationAction application_action;
};

// The entries are never destroyed.
constinit std::array<std::atomic<SharedSignal*>, NSIG> shared_signals{};
bool are_functions_redirected = false;

ApplicationAction& get_application_action(int signal) {
  return shared_signals[signal].load()->application_action;
}

bool is_fault_signal(int signal) { return signal == SIGSEGV || signal == SIGBUS; }

void take_default_action(int signal, bool is_fault) {
  if (signal == SIGURG) return;
  const KernelSignalAction default_action;
  call_kernel(SYS_rt_sigaction, signal, &default_action, nullptr, sizeof default_action.mask);
  report_exit(W_EXITCODE(0, signal));
  // A fault recurs on return, so the core dump shows the original instruction.
  if (!is_fault) call_kernel(SYS_tgkill, get_real_process_id(), get_real_thread_id(), signal);
}

void forward_signal(int signal, siginfo_t* info, ucontext_t* context) {
  const SignalAction action = get_application_action(signal).get_action();
  const bool is_fault = is_fault_signal(signal) && info->si_code > 0;
  if (action.sa_handler == SIG_IGN && !is_fault) return;
  if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) {
    return take_default_action(signal, is_fault);
  }
  record_forwarded_signal(*info);
  if ((action.sa_flags & SA_RESETHAND) != 0) get_application_action(signal).exchange_action({});
  sigset_t blocked_signals;
  ::sigorset(&blocked_signals, &context->uc_sigmask, &action.sa_mask);
  if ((action.sa_flags & SA_NODEFER) == 0) ::sigaddset(&blocked_signals, signal);
  ::pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
  if ((action.sa_flags & SA_SIGINFO) != 0) {
    action.sa_sigaction(signal, info, context);
  } else {
    action.sa_handler(signal);
  }
}

void dispatch_signal(int signal, siginfo_t* info, void* context) {
  const int saved_errno = errno;
  const bool is_handled = shared_signals[signal].load()->library_handler(*info, context);
  errno = saved_errno;
  if (!is_handled) forward_signal(signal, info, static_cast<ucontext_t*>(context));
}

// An application's handler needs the alternate stack to report a stack overflow, and Go's handler
// of SIGURG because a goroutine's stack is small.
bool follows_application_stack(int signal) { return is_fault_signal(signal) || signal == SIGURG; }

int set_kernel_action(int signal, int application_flags) {
  SignalAction action{};
  action.sa_sigaction = dispatch_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  if (signal == SIGSYS) {
    action.sa_flags |= SA_NODEFER;
  } else {
    // The kernel ends a process in which the call filter traps a thread that blocks SIGSYS.
    ::sigfillset(&action.sa_mask);
    ::sigdelset(&action.sa_mask, SIGSYS);
  }
  if (follows_application_stack(signal)) action.sa_flags |= application_flags & SA_ONSTACK;
  return ::sigaction(signal, &action, nullptr);
}

// A child has no shared memory, and after vfork() it must not change its parent's variables.
bool is_virtual_signal(int signal) {
  return signal > 0 && signal < NSIG && shared_signals[signal] != nullptr && is_worker_process();
}

int exchange_kernel_action(int signal, const SignalAction* action, SignalAction* old_action) {
  SignalAction kernel_action = action == nullptr ? SignalAction{} : *action;
  kernel_action.sa_handler = to_kernel_handler(signal, kernel_action.sa_handler);
  if (::sigaction(signal, action == nullptr ? nullptr : &kernel_action, old_action) != 0) return -1;
  if (signal == SIGTERM && action != nullptr) request_termination_sender();
  if (old_action != nullptr)
    old_action->sa_handler = to_application_handler(old_action->sa_handler);
  return 0;
}

int wrap_sigaction(int signal, const SignalAction* action, SignalAction* old_action) {
  if (!is_virtual_signal(signal)) return exchange_kernel_action(signal, action, old_action);
  if (action != nullptr && follows_application_stack(signal) &&
      set_kernel_action(signal, action->sa_flags) != 0)
    return -1;
  ApplicationAction& current = get_application_action(signal);
  const SignalAction previous_action =
      action == nullptr ? current.get_action() : current.exchange_action(*action);
  if (old_action != nullptr) *old_action = previous_action;
  return 0;
}

sighandler_t exchange_handler(int signal, sighandler_t handler, int flags) {
  SignalAction action{};
  action.sa_handler = handler;
  action.sa_flags = flags;
  return wrap_sigaction(signal, &action, &action) == 0 ? action.sa_handler : SIG_ERR;
}

// Follows the C library's signal().
sighandler_t finish_handler_change(int signal, sighandler_t old_handler) {
  if (signal == SIGTERM) request_termination_sender();
  return to_application_handler(old_handler);
}

sighandler_t wrap_signal(int signal, sighandler_t handler) {
  if (!is_virtual_signal(signal) || handler == SIG_ERR) {
    return finish_handler_change(signal, ::signal(signal, to_kernel_handler(signal, handler)));
  }
  return exchange_handler(signal, handler, SA_RESTART);
}

// signal() in strict ISO C.
sighandler_t wrap_sysv_signal(int signal, sighandler_t handler) {
  if (!is_virtual_signal(signal) || handler == SIG_ERR) {
    return finish_handler_change(signal, ::sysv_signal(signal, to_kernel_handler(signal, handler)));
  }
  return exchange_handler(signal, handler, SA_RESETHAND | SA_NODEFER);
}

sighandler_t wrap_sigset(int signal, sighandler_t handler) {
  sigset_t signals;
  sigset_t old_signals;
  ::sigemptyset(&signals);
  SignalAction action{};
  action.sa_handler = handler;
  const bool is_hold = handler == SIG_HOLD;
  if (::sigaddset(&signals, signal) != 0 ||
      wrap_sigaction(signal, is_hold ? nullptr : &action, &action) != 0 ||
      ::sigprocmask(is_hold ? SIG_BLOCK : SIG_UNBLOCK, &signals, &old_signals) != 0) {
    return SIG_ERR;
  }
  return ::sigismember(&old_signals, signal) == 1 ? SIG_HOLD : action.sa_handler;
}

}  // namespace

void install_signal_handler(int signal, LibrarySignalHandler handler) {
  if (shared_signals[signal] != nullptr) return;
  SignalAction previous_action{};
  check_system_call(exchange_kernel_action(signal, nullptr, &previous_action), "sigaction");
  auto* const shared_signal = new SharedSignal{handler};
  shared_signal->application_action.exchange_action(previous_action);
  shared_signals[signal] = shared_signal;
  check_system_call(set_kernel_action(signal, previous_action.sa_flags), "sigaction");
  redirect_signal_actions();
}

void redirect_signal_actions() {
  // A forked child of the process that has redirected the functions may become the worker.
  record_process_identity();
  if (std::exchange(are_functions_redirected, true)) return;
  redirect_functions({{"sigaction", wrap_sigaction},
                      {"signal", wrap_signal},
                      {"bsd_signal", wrap_signal},
                      {"ssignal", wrap_signal},
                      {"sigset", wrap_sigset},
                      {"__sigaction", wrap_sigaction},
                      {"sysv_signal", wrap_sysv_signal},
                      {"__sysv_signal", wrap_sysv_signal}});
}

}  // namespace tidemark
