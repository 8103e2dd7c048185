#include "restart/system/disk_calls.h"

#include <linux/futex.h>

#include <atomic>
#include <ctime>

#include "restart/system/library_thread.h"

namespace tidemark {
namespace {

// The caller waits in steps of one second, so that a pause of the process counts as one step.
constexpr int kTimeoutSeconds = 30;

enum class CallState : uint32_t { no_thread, idle, running, abandoned };

constinit std::atomic<CallState> call_state = CallState::no_thread;
constinit const std::atomic<bool>* hung_disk_flag = nullptr;
constinit long call_number = 0;
constinit SystemCallArguments call_arguments{};
constinit long call_result = 0;

long wait_for_change(CallState state, const timespec* timeout) {
  return call_kernel(SYS_futex, &call_state, FUTEX_WAIT_PRIVATE, state, timeout);
}

void wake_other_thread() { call_kernel(SYS_futex, &call_state, FUTEX_WAKE_PRIVATE, 2); }

[[noreturn]] void serve_calls() {
  while (true) {
    while (call_state == CallState::idle) wait_for_change(CallState::idle, nullptr);
    const long number = call_number;
    const long result = call_result = invoke_system_call(number, call_arguments);
    const bool is_abandoned = call_state.exchange(CallState::idle) == CallState::abandoned;
    if (is_abandoned && number == SYS_openat && result >= 0) call_kernel(SYS_close, result);
    wake_other_thread();
  }
}

}  // namespace

void start_disk_thread(const std::atomic<bool>& is_disk_hung) {
  hung_disk_flag = &is_disk_hung;
  if (call_state != CallState::no_thread) return;
  LibraryThread(kDiskThreadName, [](const std::stop_token&) {
    while (call_state == CallState::no_thread) wait_for_change(CallState::no_thread, nullptr);
    serve_calls();
  }).detach();
  call_state = CallState::idle;
}

void abandon_disk_thread() { call_state = CallState::no_thread; }

long invoke_disk_call(long number, const SystemCallArguments& arguments) {
  if (call_state == CallState::no_thread) return invoke_system_call(number, arguments);
  if (call_state == CallState::abandoned || *hung_disk_flag) return -ETIMEDOUT;
  call_number = number;
  call_arguments = arguments;
  call_state = CallState::running;
  wake_other_thread();
  const timespec step{.tv_sec = 1};
  for (int seconds = 0;
       seconds < kTimeoutSeconds && call_state == CallState::running && !*hung_disk_flag;) {
    if (wait_for_change(CallState::running, &step) == -ETIMEDOUT) ++seconds;
  }
  CallState expected = CallState::running;
  return call_state.compare_exchange_strong(expected, CallState::abandoned) ? -ETIMEDOUT
                                                                            : call_result;
}

}  // namespace tidemark
