#include "worker/process/fault_handler.h"

#include <pthread.h>
#include <sys/wait.h>
#include <ucontext.h>

#include <array>
#include <atomic>
#include <csignal>

#include "common/posix.h"
#include "interpose/redirection.h"
#include "interpose/scratch_buffer.h"
#include "worker/process/exit_reporter.h"

namespace tidemark {
namespace {

using SignalAction = struct sigaction;

// The callback needs about 24 KiB.
constexpr size_t kCallbackStackSize = size_t{128} << 10;

FaultCallback fault_callback = nullptr;
pid_t worker_process_id = 0;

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

constinit std::array<ApplicationAction, 2> application_actions;

ApplicationAction& get_application_action(int signal) {
  return application_actions[signal == SIGBUS ? 1 : 0];
}

enum class Access { unknown, write, execute };

Access get_access([[maybe_unused]] const ucontext_t& context) {
#if defined(__x86_64__)
  constexpr greg_t kWriteBit = 1 << 1;
  constexpr greg_t kInstructionFetchBit = 1 << 4;
  const greg_t error_code = context.uc_mcontext.gregs[REG_ERR];
  if ((error_code & kInstructionFetchBit) != 0) return Access::execute;
  if ((error_code & kWriteBit) != 0) return Access::write;
#elif defined(__aarch64__)
  // The syndrome of a write has the class "data abort" and the bit WnR, but not the bit CM.
  constexpr uint64_t kSyndromeMask = 0x3fULL << 26 | 1 << 8 | 1 << 6;
  constexpr uint64_t kWriteSyndrome = 0x24ULL << 26 | 1 << 6;
  for (const unsigned char* address = context.uc_mcontext.__reserved;;) {
    const auto* record = reinterpret_cast<const esr_context*>(address);
    if (record->head.size == 0) break;
    if (record->head.magic == ESR_MAGIC && (record->esr & kSyndromeMask) == kWriteSyndrome) {
      return Access::write;
    }
    address += record->head.size;
  }
#endif
  return Access::unknown;
}

void forward_signal(int signal, siginfo_t* info, ucontext_t* context) {
  const SignalAction action = get_application_action(signal).get_action();
  const bool was_sent_by_process = info->si_code <= 0;
  if (action.sa_handler == SIG_IGN && was_sent_by_process) return;
  if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) {
    // A fault recurs on return, so the core dump shows the original instruction.
    std::signal(signal, SIG_DFL);
    report_exit(W_EXITCODE(0, signal));
    if (was_sent_by_process) std::raise(signal);
    return;
  }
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

struct Fault {
  const void* address;
  bool is_known_write;
  bool is_bus_error;
  bool is_handled = false;
};

void run_callback(Fault& fault) {
  // The callback's system calls must not be cancellation points: the application made none.
  int cancel_state = 0;
  ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
  fault.is_handled = fault_callback(fault.address, fault.is_known_write, fault.is_bus_error);
  ::pthread_setcancelstate(cancel_state, nullptr);
}

// Lies above the stack that it describes, because it would not fit on the alternate stack.
struct StackSwitch {
  std::array<std::byte, kCallbackStackSize> stack;
  ucontext_t caller;
  ucontext_t callee;
  Fault* fault;
  volatile bool has_started;
};

// makecontext() passes only ints.
void enter_callback(unsigned high_bits, unsigned low_bits) {
  run_callback(*reinterpret_cast<StackSwitch*>(uintptr_t{high_bits} << 32 | low_bits)->fault);
}

// All signals are blocked, so no other handler overwrites the alternate stack meanwhile.
// Sanitizers warn about swapcontext().
void run_callback_on_stack(StackSwitch& state) {
  ::getcontext(&state.callee);
  state.callee.uc_stack = {.ss_sp = state.stack.data(), .ss_size = state.stack.size()};
  state.callee.uc_link = &state.caller;
  const auto address = reinterpret_cast<uintptr_t>(&state);
  ::makecontext(&state.callee, reinterpret_cast<void (*)()>(enter_callback), 2,
                static_cast<unsigned>(address >> 32), static_cast<unsigned>(address));
  state.has_started = false;
  ::getcontext(&state.caller);
  if (state.has_started) return;
  state.has_started = true;
  ::setcontext(&state.callee);
}

bool is_on_small_stack(const stack_t& alternate_stack) {
  const uintptr_t free_size = reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) -
                              reinterpret_cast<uintptr_t>(alternate_stack.ss_sp);
  return free_size < alternate_stack.ss_size && free_size < kCallbackStackSize;
}

bool handle_fault(Fault fault, const stack_t& alternate_stack) {
  if (is_on_small_stack(alternate_stack)) {
    const ScratchBuffer buffer(sizeof(StackSwitch));
    if (buffer.get_data() == nullptr) return false;
    auto* state = new (buffer.get_data()) StackSwitch;
    state->fault = &fault;
    run_callback_on_stack(*state);
  } else {
    run_callback(fault);
  }
  return fault.is_handled;
}

void handle_signal(int signal, siginfo_t* info, void* untyped_context) {
  const int saved_errno = errno;
  auto* context = static_cast<ucontext_t*>(untyped_context);
  const Access access = get_access(*context);
  const bool is_page_fault = signal == SIGBUS ? info->si_code == BUS_ADRERR : info->si_code > 0;
  const bool is_handled =
      is_page_fault && access != Access::execute &&
      handle_fault({info->si_addr, access == Access::write, signal == SIGBUS}, context->uc_stack);
  errno = saved_errno;
  if (!is_handled) forward_signal(signal, info, context);
}

// An application's handler needs the alternate stack to report a stack overflow.
int set_kernel_action(int signal, int application_flags) {
  SignalAction action{};
  action.sa_sigaction = handle_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART | (application_flags & SA_ONSTACK);
  ::sigfillset(&action.sa_mask);
  return ::sigaction(signal, &action, nullptr);
}

// A child has no shared memory, and after vfork() it must not change its parent's variables.
bool is_virtual_signal(int signal) {
  return (signal == SIGSEGV || signal == SIGBUS) && ::getpid() == worker_process_id;
}

int exchange_kernel_action(int signal, const SignalAction* action, SignalAction* old_action) {
  SignalAction kernel_action = action == nullptr ? SignalAction{} : *action;
  kernel_action.sa_handler = to_kernel_handler(signal, kernel_action.sa_handler);
  if (::sigaction(signal, action == nullptr ? nullptr : &kernel_action, old_action) != 0) return -1;
  if (old_action != nullptr)
    old_action->sa_handler = to_application_handler(old_action->sa_handler);
  return 0;
}

int wrap_sigaction(int signal, const SignalAction* action, SignalAction* old_action) {
  if (!is_virtual_signal(signal)) return exchange_kernel_action(signal, action, old_action);
  if (action != nullptr && set_kernel_action(signal, action->sa_flags) != 0) return -1;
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

sighandler_t wrap_signal(int signal, sighandler_t handler) {
  if (!is_virtual_signal(signal) || handler == SIG_ERR) {
    return to_application_handler(::signal(signal, to_kernel_handler(signal, handler)));
  }
  return exchange_handler(signal, handler, SA_RESTART);
}

// signal() in strict ISO C.
sighandler_t wrap_sysv_signal(int signal, sighandler_t handler) {
  if (!is_virtual_signal(signal) || handler == SIG_ERR) {
    return to_application_handler(::sysv_signal(signal, to_kernel_handler(signal, handler)));
  }
  return exchange_handler(signal, handler, SA_RESETHAND | SA_NODEFER);
}

}  // namespace

void install_fault_handler(FaultCallback callback) {
  fault_callback = callback;
  worker_process_id = ::getpid();
  for (const int signal : {SIGSEGV, SIGBUS}) {
    SignalAction previous_action{};
    check_system_call(::sigaction(signal, nullptr, &previous_action), "sigaction");
    check_system_call(wrap_sigaction(signal, &previous_action, nullptr), "sigaction");
  }
  redirect_functions({{"sigaction", wrap_sigaction},
                      {"signal", wrap_signal},
                      {"bsd_signal", wrap_signal},
                      {"sysv_signal", wrap_sysv_signal},
                      {"__sysv_signal", wrap_sysv_signal}});
}

}  // namespace tidemark
