#include "restart/dispatch/emulated_calls.h"

#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include "common/reserved_addresses.h"
#include "restart/clocks/clocks.h"
#include "restart/dispatch/call_log.h"
#include "restart/dispatch/external_termination.h"
#include "restart/image/process_image.h"
#include "restart/image/thread_state.h"
#include "restart/log/cancellation.h"
#include "restart/log/hints.h"
#include "restart/log/strict_mode.h"
#include "restart/log/wakeup_deferral.h"
#include "restart/openmp/parallel_regions.h"
#include "restart/process/descendants.h"
#include "restart/process/process_attributes.h"
#include "restart/process/translated_calls.h"
#include "restart/signals/deferred_signals.h"
#include "restart/signals/handled_signals.h"
#include "restart/signals/handler_scope.h"
#include "restart/signals/signal_stacks.h"
#include "restart/signals/timer_overruns.h"
#include "restart/signals/wait_signals.h"
#include "restart/system/library_heap.h"
#include "restart/threads/owned_mutexes.h"
#include "restart/threads/thread_checks.h"

namespace tidemark {
namespace {

constexpr int kSignalCount = 64;
constexpr long kSignalSetSize = sizeof(unsigned long);
// The library's dispatcher handles these; see record_forwarded_signal().
constexpr unsigned long kUnwrappedSignals = to_signal_bit(SIGSEGV) | to_signal_bit(SIGBUS) |
                                            to_signal_bit(SIGSYS) | to_signal_bit(kSuspendSignal);
constexpr unsigned long kFaultSignals = to_signal_bit(SIGSEGV) | to_signal_bit(SIGBUS) |
                                        to_signal_bit(SIGILL) | to_signal_bit(SIGFPE) |
                                        to_signal_bit(SIGTRAP) | to_signal_bit(SIGSYS);

// For pthread_cancel() and setuid().
constexpr unsigned long kThreadingSignals = to_signal_bit(kCancelSignal) | to_signal_bit(33);

// The extension of a wait whose wakeup is deferred.
constexpr timespec kDeferralInterval{0, 1'000'000};

using SignalHandler = void (*)(int, siginfo_t*, void*);

constinit std::array<std::atomic<unsigned long>, kSignalCount + 1> wrapped_handlers{};
// The wrapper always has SA_SIGINFO.
constinit std::array<std::atomic<bool>, kSignalCount + 1> has_requested_info{};

// The signal that the thread is sending, if it is the initial one.
constinit thread_local int raised_signal [[gnu::tls_model("initial-exec")]] = 0;

enum class SleepState { awake, asleep, interrupted_by_timer };
constinit thread_local std::atomic<SleepState> sleep_state [[gnu::tls_model("initial-exec")]] =
    SleepState::awake;

// Repeats `execute()` while the library's signals end it, so that the program sees none of them.
template <class Function>
long execute_uninterrupted(Function&& execute) {
  while (true) {
    const unsigned interruption_count = get_interruption_count();
    sleep_state = SleepState::asleep;
    const long result = execute();
    const bool was_interrupted =
        sleep_state.exchange(SleepState::awake) == SleepState::interrupted_by_timer ||
        get_interruption_count() != interruption_count;
    if (result != -EINTR || !was_interrupted) return result;
  }
}

bool is_child_process() { return get_real_process_id() != log_state.process_id; }

bool is_second_thread() {
  return !is_recorded_thread && get_real_thread_id() != get_real_process_id() &&
         !is_child_process();
}

// For a wait that can end by itself.
template <class Function>
long execute_sleep(Function&& execute) {
  if (!is_second_thread()) return execute_uninterrupted(execute);
  const MonitoredWait wait;
  const long result = execute_uninterrupted(execute);
  while (!MonitoredWait::try_wakeup()) call_kernel(SYS_nanosleep, &kDeferralInterval, nullptr);
  return result;
}

// For FUTEX_WAIT_BITSET with a deadline.
long wait_for_futex(SystemCallArguments arguments) {
  const timespec deadline = *reinterpret_cast<timespec*>(arguments[3]);
  const clockid_t clock =
      (arguments[1] & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  timespec kernel_deadline{};
  arguments[3] = reinterpret_cast<long>(&kernel_deadline);
  const auto wait_until_deadline = [&] {
    kernel_deadline = to_kernel_deadline(clock, deadline);
    return invoke_cancellable_call(SYS_futex, arguments);
  };
  if (is_second_thread()) return execute_sleep(wait_until_deadline);
  require_commit_checkpoint(FixedMessage("a thread of the program waited with a deadline"));
  return wait_until_deadline();
}

// A trap with SIGSYS blocked is fatal, and checkpoints must be able to suspend the application.
unsigned long remove_library_signals(unsigned long mask) {
  return mask & ~to_signal_bit(SIGSYS) &
         ~(is_application_code() ? to_signal_bit(kSuspendSignal) : 0);
}

// A replay repeats the instruction, and therefore the signal.
bool is_instruction_fault(const siginfo_t& info) {
  return (kFaultSignals & to_signal_bit(info.si_signo)) != 0 && info.si_code > 0;
}

// An attached replay repeats raise().
bool is_replayable_signal(int signal) { return raised_signal == signal; }

void record_handled_signal(int signal) {
  const FixedMessage reason("the program handled signal {}", signal);
  is_replayable_signal(signal) ? disable_page_rebuild(reason) : require_commit_checkpoint(reason);
  raised_signal = 0;
}

void run_wrapped_handler(int signal, siginfo_t* info, void* context);

// Undoes SA_RESETHAND for a deferred signal.
void restore_handler(int signal) {
  KernelSignalAction action;
  call_kernel(SYS_rt_sigaction, signal, nullptr, &action, kSignalSetSize);
  if ((action.flags & SA_RESETHAND) == 0) return;
  action.handler = reinterpret_cast<unsigned long>(&run_wrapped_handler);
  call_kernel(SYS_rt_sigaction, signal, &action, nullptr, kSignalSetSize);
}

// Undoes what the kernel has done to deliver a deferred signal.
void revert_delivery(int signal) {
  SleepState expected_state = SleepState::asleep;
  sleep_state.compare_exchange_strong(expected_state, SleepState::interrupted_by_timer);
  restore_handler(signal);
}

void run_wrapped_handler(int signal, siginfo_t* info, void* context) {
  if (signal == kCancelSignal && try_defer_cancellation()) return;
  bool is_application_signal = false;
  bool needs_record = false;
  if (!is_instruction_fault(*info)) {
    // A restored timer may expire sooner than it did in the intervals that are being replayed.
    if (log_state.is_detached) return;
    if (signal == SIGTERM) accept_handled_termination(*info, context);
    if (signal != SIGURG || !is_library_timer_signal(*info)) {
      const bool is_asynchronous =
          !is_replayable_signal(signal) && (kThreadingSignals & to_signal_bit(signal)) == 0;
      const bool is_new = is_asynchronous && !take_repeated_signal(signal);
      if (is_new && try_defer_signal(*info)) return revert_delivery(signal);
      const bool is_external = is_new && !is_own_signal(*info);
      if ((is_external || (is_new && is_inside_library_heap())) &&
          try_block_signal(*info, context)) {
        return restore_handler(signal);
      }
      const bool has_ended_wait = log_wait_interruption(*info, context);
      needs_record = is_external && (!has_ended_wait || is_timer_signal(*info));
      record_handled_signal(signal);
      // A commit on another thread may already have decided against a checkpoint.
      while (is_external && !is_replaying() && are_wakeups_deferred)
        call_kernel(SYS_nanosleep, &kDeferralInterval, nullptr);
      if (is_timer_signal(*info)) count_timer_expiration(signal);
      // The library may call abort() while it holds a mutex.
      is_application_signal = is_asynchronous && signal != SIGABRT;
    }
  }
  const auto handler = reinterpret_cast<SignalHandler>(wrapped_handlers[signal].load());
  timer_overruns.record_delivery(*info);
  const HandlerScope scope(is_application_signal);
  if (needs_record) log_handled_signal(*info);
  const bool was_repeatable =
      std::exchange(is_in_repeatable_handler, is_application_signal && is_repeatable_signal(*info));
  run_cancellable_handler(handler, signal, info, context);
  is_in_repeatable_handler = was_repeatable;
}

long change_signal_mask(const Call& call, unsigned long& signal_mask) {
  const auto operation = static_cast<int>(call.arguments[0]);
  const auto* signals = reinterpret_cast<const unsigned long*>(call.arguments[1]);
  auto* old_signals = reinterpret_cast<unsigned long*>(call.arguments[2]);
  if (call.arguments[3] != kSignalSetSize) return -EINVAL;
  const unsigned long old_mask = signal_mask;
  if (signals != nullptr) {
    if (operation != SIG_BLOCK && operation != SIG_UNBLOCK && operation != SIG_SETMASK) {
      return -EINVAL;
    }
    signal_mask = remove_library_signals(operation == SIG_BLOCK     ? old_mask | *signals
                                         : operation == SIG_UNBLOCK ? old_mask & ~*signals
                                                                    : *signals);
  }
  if (old_signals != nullptr) *old_signals = old_mask;
  // A trapped RDTSC would be fatal.
  if (is_timestamp_trapped() && is_application_code() &&
      (signal_mask & to_signal_bit(SIGSEGV)) != 0) {
    // The region sets the trap again.
    if (is_starting_pool_threads()) return set_timestamp_trap(false), 0;
    disable_page_rebuild(
        FixedMessage("the program blocked SIGSEGV, or started a thread or process"));
  }
  return 0;
}

long change_signal_action(int signal, const KernelSignalAction* requested_action,
                          KernelSignalAction* old_action) {
  if (signal < 1 || signal > kSignalCount) return -EINVAL;
  const bool is_reserved = signal == SIGSYS || signal == kSuspendSignal;
  if (is_reserved && (is_application_code() || is_child_process())) requested_action = nullptr;
  const auto wrapper = reinterpret_cast<unsigned long>(&run_wrapped_handler);
  const unsigned long old_handler = wrapped_handlers[signal];
  const bool had_requested_info = has_requested_info[signal];
  KernelSignalAction action;
  if (requested_action != nullptr) {
    action = *requested_action;
    action.mask &= ~to_signal_bit(SIGSYS);
    if ((kUnwrappedSignals & to_signal_bit(signal)) == 0 &&
        action.handler > reinterpret_cast<unsigned long>(SIG_IGN) && action.handler != wrapper) {
      wrapped_handlers[signal] = std::exchange(action.handler, wrapper);
      has_requested_info[signal] = (action.flags & SA_SIGINFO) != 0;
      action.flags |= SA_SIGINFO;
      // See accept_handled_termination().
      if (signal == SIGTERM) action.mask |= to_signal_bit(kSuspendSignal);
    }
  }
  const long result =
      call_kernel(SYS_rt_sigaction, signal, requested_action != nullptr ? &action : nullptr,
                  old_action, kSignalSetSize);
  if (result == 0 && old_action != nullptr && old_action->handler == wrapper) {
    old_action->handler = old_handler;
    if (signal == SIGTERM) old_action->mask &= ~to_signal_bit(kSuspendSignal);
    if (!had_requested_info) old_action->flags &= ~static_cast<unsigned long>(SA_SIGINFO);
  }
  return result;
}

// For rt_sigtimedwait() with a siginfo_t.
long dequeue_signal(const Call& call) {
  const int process_id = log_state.process_id;
  const long result = call.execute_call();
  if (result <= 0) return result;
  const auto& info = *reinterpret_cast<const siginfo_t*>(call.arguments[1]);
  timer_overruns.record_delivery(info);
  return result != SIGTERM || accept_dequeued_termination(info, process_id) ? result : -EINTR;
}

long accept_signal(const Call& call) {
  SignalWait wait(nullptr);
  const long result = wait.run_wait([&] { return dequeue_signal(call); });
  if (result > 0) wait.log_signal(*reinterpret_cast<siginfo_t*>(call.arguments[1]));
  return result;
}

long wait_with_mask(Call& call) {
  // pselect6() takes the address of a pointer and a size.
  std::array<long, 2> indirect_mask{};
  long* mask_address = call.mask_index != kNoArgument ? &call.arguments[call.mask_index] : nullptr;
  if (call.number == SYS_pselect6 && call.arguments[5] != 0) {
    indirect_mask = *reinterpret_cast<std::array<long, 2>*>(call.arguments[5]);
    call.arguments[5] = reinterpret_cast<long>(&indirect_mask);
    mask_address = indirect_mask.data();
  }
  unsigned long mask = 0;
  if (mask_address != nullptr && *mask_address != 0) {
    mask = remove_library_signals(*reinterpret_cast<unsigned long*>(*mask_address));
    *mask_address = reinterpret_cast<long>(&mask);
  }
  const bool is_sleep =
      (call.number == SYS_pselect6 && call.arguments[0] == 0) ||
      (call.number == SYS_ppoll && call.arguments[1] == 0) ||
      (call.number == SYS_rt_sigtimedwait && call.arguments[2] == 0 && is_second_thread());
  if (!is_application_code()) return call.execute_call();
  // The kernel leaves the remaining time in the argument.
  const long timeout_address = call.arguments[call.number == SYS_pselect6 ? 4 : 2];
  const bool is_dequeue = call.number == SYS_rt_sigtimedwait;
  siginfo_t info{};
  if (is_dequeue && call.arguments[1] == 0) call.arguments[1] = reinterpret_cast<long>(&info);
  const auto execute = [&] { return is_dequeue ? dequeue_signal(call) : call.execute_call(); };
  if (is_sleep) {
    return SignalWait(reinterpret_cast<timespec*>(timeout_address)).run_wait([&] {
      return execute_sleep(execute);
    });
  }
  require_commit_checkpoint(FixedMessage("the program called {}", call.name));
  if (is_dequeue) return accept_signal(call);
  return call.number == SYS_rt_sigsuspend ? SignalWait(nullptr).run_wait(execute) : execute();
}

// A restored process has lost the relatives of the first one, and `target` may now identify any
// process. Returns whether the signal may be sent.
bool check_signal_target(int target, int signal) {
  if (!log_state.is_restored || signal == 0 || target == 0 || target == -1 || target == INT32_MIN ||
      std::abs(target) == log_state.process_id || has_child(target) ||
      has_running_descendant(target)) {
    return true;
  }
  log_state.options.report_unverified_result(
      FixedMessage("after a restart it sent signal {} to process {}, which is not its child",
                   signal, target)
          .get_text());
  return false;
}

long send_signal(Call& call) {
  const bool has_thread = call.number == SYS_tgkill || call.number == SYS_rt_tgsigqueueinfo;
  const auto target = static_cast<int>(call.arguments[0]);
  // The library names its process and threads by the kernel's identifiers, but pthread_kill() uses
  // the thread's original one.
  if (is_application_code()) {
    const auto translate = call.number == SYS_tkill ? translate_thread_id : translate_process_id;
    // A negative target is a process group.
    call.arguments[0] =
        target < -1 && target != INT32_MIN ? -translate(-target) : translate(target);
  }
  if (has_thread) call.arguments[1] = translate_thread_id(static_cast<int>(call.arguments[1]));
  const auto signal = static_cast<int>(call.arguments[has_thread ? 2 : 1]);
  if (is_application_code() && call.number != SYS_tkill &&
      call.arguments[0] != log_state.process_id) {
    disable_replay(FixedMessage("the program sent a signal to process {}", target));
    if (!check_signal_target(static_cast<int>(call.arguments[0]), signal)) return 0;
  }
  // The kernel delivers an unblocked signal to its sender before the call returns.
  if (is_recorded_thread) raised_signal = signal;
  const long result = call.execute_call();
  raised_signal = 0;
  return result;
}

long run_sleep(Call& call) {
  timespec time{};
  SignalWait wait(&time);
  if (is_recorded_thread && is_replaying() &&
      (log_state.is_detached || !log_state.reader.is_in_tail())) {
    return 0;
  }
  const int time_index = call.number == SYS_clock_nanosleep ? 2 : 0;
  const bool is_absolute = time_index != 0 && (call.arguments[1] & TIMER_ABSTIME) != 0;
  const auto* requested_time = reinterpret_cast<const timespec*>(call.arguments[time_index]);
  auto* remaining_time = reinterpret_cast<timespec*>(call.arguments[time_index + 1]);
  if (requested_time == nullptr) return -EFAULT;
  time = *requested_time;
  call.arguments[time_index] = call.arguments[time_index + 1] = reinterpret_cast<long>(&time);
  const auto execute = [&] {
    if (is_absolute)
      time = to_kernel_time(static_cast<clockid_t>(call.arguments[0]), *requested_time);
    return call.execute_call();
  };
  const long result = wait.run_wait([&] { return execute_sleep(execute); });
  if (result == -EINTR && !is_absolute && remaining_time != nullptr) *remaining_time = time;
  return result;
}

// For the calls whose argument 0 is a process or thread.
long run_query(Call& call, const iovec& buffer) {
  call.arguments[0] = translate_thread_id(static_cast<int>(call.arguments[0]));
  // A restored program binds threads to the cores of its first process, which may be absent here.
  const bool is_ignored = call.number == SYS_sched_setaffinity && log_state.is_restored;
  bool has_executed = false;
  const long result = run_hint(call.number, buffer.iov_len, call.name, buffer, [&] {
    has_executed = true;
    return is_ignored ? 0 : call.execute_call();
  });
  if (has_executed || result != 0) return result;
  // The log has supplied the result, but not the effect.
  if (call.number == SYS_prlimit64) {
    call_kernel(SYS_prlimit64, call.arguments[0], call.arguments[1], call.arguments[2], nullptr);
  } else if (call.number == SYS_sched_setscheduler || call.number == SYS_sched_setparam) {
    call.execute_call();
  }
  return result;
}

long emulate_application_call(Call& call) {
  const auto get_pointer = [&](int index) {
    return reinterpret_cast<void*>(call.arguments[index]);
  };
  switch (call.number) {
    case SYS_getpid:
      return log_state.original_process_id;
    case SYS_gettid:
      return read_own_original_id();
    case SYS_clock_gettime:
      return read_application_clock(static_cast<clockid_t>(call.arguments[0]),
                                    static_cast<timespec*>(get_pointer(1)));
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
      return run_sleep(call);
    case SYS_sched_getaffinity:
      return run_query(call, {get_pointer(2), static_cast<uint32_t>(call.arguments[1])});
    case SYS_sched_getparam:
      return run_query(call, {get_pointer(1), sizeof(int)});
    case SYS_prlimit64:
      if (call.arguments[2] != 0) {
        record_limit_change(static_cast<int>(call.arguments[1]),
                            *static_cast<rlimit*>(get_pointer(2)));
      }
      return run_query(call, {get_pointer(3), call.arguments[3] != 0 ? sizeof(rlimit) : 0});
    default:
      return run_query(call, {});
  }
}

}  // namespace

void record_forwarded_signal(const siginfo_t& info) {
  if ((kUnwrappedSignals & to_signal_bit(info.si_signo)) != 0 && !is_instruction_fault(info)) {
    record_handled_signal(info.si_signo);
  }
}

void record_timer_interruption(const void* context) {
  // The kernel has restarted the other calls.
  const greg_t result = static_cast<const ucontext_t*>(context)->uc_mcontext.gregs[REG_RAX];
  if (result != -EINTR || !is_application_code()) return;
  SleepState expected_state = SleepState::asleep;
  sleep_state.compare_exchange_strong(expected_state, SleepState::interrupted_by_timer);
  if (expected_state == SleepState::awake) {
    require_commit_checkpoint(
        FixedMessage("the expiry of its lease interrupted a wait of the program"));
  }
}

void prepare_call_emulation() {
  for (int signal = 1; signal <= kSignalCount; ++signal) {
    KernelSignalAction action;
    call_kernel(SYS_rt_sigaction, signal, nullptr, &action, kSignalSetSize);
    // Setting SIG_IGN or SIG_DFL again would discard a pending signal.
    if (action.handler > reinterpret_cast<unsigned long>(SIG_IGN)) {
      change_signal_action(signal, &action, nullptr);
    }
  }
}

long emulate_call(Call call, ucontext_t& context) {
  unsigned long& signal_mask = context.uc_sigmask.__val[0];
  if (call.mask_index != kNoArgument || call.number == SYS_pselect6) return wait_with_mask(call);
  switch (call.number) {
    case SYS_rt_sigprocmask:
      return change_signal_mask(call, signal_mask);
    case SYS_sigaltstack:
      return change_signal_stack(reinterpret_cast<stack_t*>(call.arguments[0]),
                                 reinterpret_cast<stack_t*>(call.arguments[1]), context);
    case SYS_rt_sigaction:
      return change_signal_action(static_cast<int>(call.arguments[0]),
                                  reinterpret_cast<KernelSignalAction*>(call.arguments[1]),
                                  reinterpret_cast<KernelSignalAction*>(call.arguments[2]));
    case SYS_getpid:
      // Only the C library blocks these signals. Their handlers compare the sender with getpid().
      if ((signal_mask & kThreadingSignals) != 0) return call.execute_call();
      break;
    case SYS_exit:
      abandon_robust_mutexes(read_own_original_id());
      return call.execute_call();
    case SYS_kill:
    case SYS_tkill:
    case SYS_tgkill:
    case SYS_rt_sigqueueinfo:
    case SYS_rt_tgsigqueueinfo:
      return is_child_process() ? call.execute_call() : send_signal(call);
    default:
      break;
  }
  return is_application_code() && !is_child_process() ? emulate_application_call(call)
                                                      : call.execute_call();
}

long emulate_futex(SystemCallArguments arguments) {
  if (is_priority_inheritance_operation(arguments[1])) {
    return emulate_priority_inheritance(arguments, read_own_original_id());
  }
  const bool has_deadline =
      (arguments[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && arguments[3] != 0;
  // Another argument may be the invalid one.
  constexpr int kMaxFaultCount = 1000;
  for (int fault_count = 0;; ++fault_count) {
    const long result = has_deadline && is_application_code()
                            ? wait_for_futex(arguments)
                            : invoke_cancellable_call(SYS_futex, arguments);
    const uint64_t offset = arguments[0] - log_state.options.shared_base_address;
    if (result != -EFAULT || offset >= kReservedAddressSize || fault_count == kMaxFaultCount)
      return result;
    // The fault handler makes the page readable again.
    std::ignore = uint32_t{*reinterpret_cast<const volatile uint32_t*>(arguments[0])};
  }
}

}  // namespace tidemark
