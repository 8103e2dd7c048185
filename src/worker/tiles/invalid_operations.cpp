#include "worker/tiles/invalid_operations.h"

#ifdef __x86_64__
#include <fmt/format.h>
#include <ucontext.h>
#include <xmmintrin.h>

#include <atomic>

#include "restart/log/library_scope.h"
#include "restart/system/library_thread.h"
#include "restart/system/proc_files.h"
#include "worker/process/signal_blocker.h"
#include "worker/process/signal_dispatcher.h"

namespace tidemark {
namespace {

// Distinguishes the requests to unmask the exception from the program's signals.
constexpr int kSignalValue = 0x74696c65;

std::atomic<void (*)()> invalid_operation_handler = nullptr;

bool handle_signal(const siginfo_t& info, void* context) {
  uint32_t& control_word = static_cast<ucontext_t*>(context)->uc_mcontext.fpregs->mxcsr;
  if (info.si_code == SI_QUEUE && info.si_value.sival_int == kSignalValue) {
    control_word &= ~(_MM_MASK_INVALID | _MM_EXCEPT_INVALID);
    return true;
  }
  if (info.si_code != FPE_FLTINV || (control_word & _MM_MASK_INVALID) != 0) return false;
  control_word |= _MM_MASK_INVALID;
  if (!is_library_thread()) invalid_operation_handler.load()();
  return true;
}

// The library's threads block SIGURG, and must not be interrupted.
bool accepts_request(int thread_id) {
  unsigned long blocked_signals = 0;
  for_each_line(fmt::format("/proc/self/task/{}/status", thread_id).c_str(),
                [&](std::string_view line) {
                  if (take_word(line) == "SigBlk:")
                    blocked_signals = parse_integer(take_word(line), 16);
                });
  return (blocked_signals & (to_signal_bit(SIGURG) | to_signal_bit(SIGFPE))) == 0;
}

}  // namespace

void trap_invalid_operations(void (*handler)()) {
  if ((_mm_getcsr() & _MM_MASK_INVALID) == 0) return;
  const LibraryScope scope;
  const SignalBlocker signal_blocker;
  install_signal_handler(SIGFPE, handle_signal);
  invalid_operation_handler = handler;
  siginfo_t request{};
  request.si_signo = SIGFPE;
  request.si_code = SI_QUEUE;
  request.si_value.sival_int = kSignalValue;
  for_each_numeric_entry("/proc/self/task", [&](int thread_id) {
    if (accepts_request(thread_id))
      call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), thread_id, SIGFPE, &request);
  });
  // New threads inherit this.
  _mm_setcsr(_mm_getcsr() & ~_MM_MASK_INVALID);
}

void extend_invalid_operation_trap(ucontext_t& context) {
  if (invalid_operation_handler == nullptr) return;
  context.uc_mcontext.fpregs->mxcsr &= ~_MM_MASK_INVALID;
  ::sigdelset(&context.uc_sigmask, SIGFPE);
}

}  // namespace tidemark
#else
void tidemark::trap_invalid_operations(void (*)()) {}
void tidemark::extend_invalid_operation_trap(ucontext_t&) {}
#endif
