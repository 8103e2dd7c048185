#include "restart/threads/initial_thread_scope.h"

#include <linux/futex.h>
#include <ucontext.h>

#include <atomic>
#include <climits>
#include <cstdint>
#include <exception>

#include "restart/image/process_image.h"
#include "restart/log/cancellation.h"
#include "restart/log/log_state.h"
#include "restart/openmp/parallel_regions.h"
#include "restart/system/library_heap.h"
#include "restart/threads/thread_checks.h"

namespace tidemark {
namespace {

// Distinguishes a request from the other uses of kSuspendSignal.
constexpr int kSignalValue = 0x74646d69;
// The initial thread may have blocked the signal inside the library since its inspection.
constexpr timespec kDeliveryTimeout{2, 0};

enum class State : int { released, requested, waiting, executing };

// A futex.
constinit std::atomic<State> state = State::released;
constinit const std::function<void()>* requested_function = nullptr;
constinit uint64_t log_number_at_request = 0;

void wake_waiters() { call_kernel(SYS_futex, &state, FUTEX_WAKE_PRIVATE, INT_MAX); }

void set_state(State new_state) {
  state = new_state;
  wake_waiters();
}

State wait_for_change(State old_state) {
  while (state == old_state) {
    call_kernel(SYS_futex, &state, FUTEX_WAIT_PRIVATE, static_cast<int>(old_state));
  }
  return state;
}

bool has_interrupted_program_wait(const void* context) {
  return (is_initial_thread_in_barrier() || is_restarting_call(SYS_futex, context)) &&
         is_recorded_thread && is_application_code() && get_trapped_call_address() == 0 &&
         !is_inside_library_heap();
}

void request_initial_thread() {
  siginfo_t info{};
  info.si_signo = kSuspendSignal;
  info.si_code = SI_QUEUE;
  info.si_value.sival_int = kSignalValue;
  State expected_state = state = State::requested;
  long result = call_kernel(SYS_rt_tgsigqueueinfo, log_state.process_id, log_state.process_id,
                            kSuspendSignal, &info);
  while ((result == 0 || result == -EINTR) && state == expected_state) {
    result = call_kernel(SYS_futex, &state, FUTEX_WAIT_PRIVATE, static_cast<int>(expected_state),
                         &kDeliveryTimeout);
  }
  state.compare_exchange_strong(expected_state, State::released);
}

}  // namespace

InitialThreadScope::InitialThreadScope(bool may_wait) {
  if (get_real_thread_id() == log_state.process_id) return;
  log_number_at_request = log_state.log_number;
  interrupt_idle_initial_thread(may_wait, [] {
    request_initial_thread();
    return state == State::waiting;
  });
}

InitialThreadScope::~InitialThreadScope() {
  if (state != State::waiting) return;
  set_state(State::released);
  if (log_state.log_number == log_number_at_request) return;
  // The calling thread has no timestamp trap.
  disable_page_rebuild(FixedMessage("a second thread of the program has run"));
  restart_thread_checks();
}

void run_on_initial_thread(const std::function<void()>& function) {
  if (state != State::waiting) return function();
  // A checkpoint suspends the calling thread like any other.
  const unsigned long suspend_mask = to_signal_bit(kSuspendSignal);
  unsigned long caller_mask = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &suspend_mask, &caller_mask, sizeof caller_mask);
  const auto set_caller_mask = [&] {
    call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &caller_mask, nullptr, sizeof caller_mask);
  };
  std::exception_ptr exception;
  const std::function<void()> wrapper = [&] {
    const LibraryScope scope;
    set_caller_mask();
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
  };
  requested_function = &wrapper;
  set_state(State::executing);
  wait_for_change(State::executing);
  requested_function = nullptr;
  set_caller_mask();
  if (exception) std::rethrow_exception(exception);
}

bool handle_initial_thread_request(const siginfo_t& info, const void* context) {
  if (info.si_code != SI_QUEUE || info.si_value.sival_int != kSignalValue) return false;
  const State new_state = has_interrupted_program_wait(context) ? State::waiting : State::released;
  if (State expected_state = State::requested;
      !state.compare_exchange_strong(expected_state, new_state)) {
    return true;
  }
  wake_waiters();
  while (wait_for_change(State::waiting) == State::executing) {
    (*requested_function)();
    set_state(State::waiting);
  }
  return true;
}

}  // namespace tidemark
