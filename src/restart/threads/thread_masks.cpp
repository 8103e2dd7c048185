#include "restart/threads/thread_masks.h"

#include <ucontext.h>

#include "restart/image/process_image.h"
#include "restart/log/call_table.h"
#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// The C library needs this signal for setuid(), so its functions neither block nor await it. It has
// a handler once a second thread exists.
constexpr int kUnblockableSignal = 33;
constexpr unsigned long kLibrarySignals = to_signal_bit(SIGSYS) | to_signal_bit(kSuspendSignal);
// A new thread blocks all signals for a moment.
constexpr int kMaskCheckCount = 400;
constexpr timespec kMaskCheckInterval{0, 5'000'000};

constinit KernelSignalAction original_action;

void handle_unblockable_signal(int signal, siginfo_t* info, void* context) {
  if (info->si_code == SI_QUEUE) {
    // The context has the mask that follows an interrupted wait.
    static_cast<ucontext_t*>(context)->uc_sigmask.__val[0] &= ~kLibrarySignals;
  } else {
    reinterpret_cast<void (*)(int, siginfo_t*, void*)>(original_action.handler)(signal, info,
                                                                                context);
  }
}

void request_unblocking(int thread_id) {
  siginfo_t info{};
  info.si_signo = kUnblockableSignal;
  info.si_code = SI_QUEUE;
  call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), thread_id, kUnblockableSignal, &info);
}

struct ThreadSignals {
  unsigned long blocked = 0;
  unsigned long pending = 0;
};

ThreadSignals read_thread_signals(int thread_id) {
  ThreadSignals signals;
  for_each_line(FixedMessage("/proc/self/task/{}/status", thread_id).get_text(),
                [&](std::string_view line) {
                  const std::string_view key = take_word(line);
                  if (key == "SigBlk:") signals.blocked = parse_integer(take_word(line), 16);
                  if (key == "SigPnd:") signals.pending = parse_integer(take_word(line), 16);
                });
  return signals;
}

// During sigwait(), sigsuspend(), ppoll() and the like, SigBlk is the call's temporary mask.
bool may_have_temporary_mask(int thread_id) {
  bool is_possible = false;
  for_each_line(FixedMessage("/proc/self/task/{}/syscall", thread_id).get_text(),
                [&](std::string_view line) {
                  const auto number = parse_integer<long>(line);
                  const CallDescription* call = find_call_description(number);
                  is_possible = line == "running" || number == SYS_pselect6 ||
                                (call != nullptr && call->mask_index != kNoArgument);
                });
  return is_possible;
}

template <class Visitor>
void for_each_other_thread(Visitor&& visit) {
  for_each_numeric_entry("/proc/self/task", [&](int thread_id) {
    if (thread_id != get_real_thread_id()) visit(thread_id);
  });
}

// Returns a thread that blocks a signal of the library or has not received its request, or 0.
int signal_blocking_threads() {
  int blocking_thread_id = 0;
  for_each_other_thread([&](int thread_id) {
    const ThreadSignals signals = read_thread_signals(thread_id);
    const unsigned long request_bit = to_signal_bit(kUnblockableSignal);
    const bool is_requested = (signals.pending & request_bit) != 0;
    if (!is_requested && (signals.blocked & kLibrarySignals) == 0) return;
    // A thread that blocks the request may be inside its handler.
    if (!is_requested && (signals.blocked & request_bit) == 0) request_unblocking(thread_id);
    blocking_thread_id = thread_id;
  });
  return blocking_thread_id;
}

}  // namespace

std::optional<std::string> unblock_library_signals() {
  if (count_threads() == 1) return std::nullopt;
  call_kernel(SYS_rt_sigaction, kUnblockableSignal, nullptr, &original_action, sizeof(long));
  if (original_action.handler <= reinterpret_cast<unsigned long>(SIG_IGN)) {
    return "the program has a thread that the C library has not created";
  }
  KernelSignalAction action = original_action;
  action.handler = reinterpret_cast<unsigned long>(&handle_unblockable_signal);
  call_kernel(SYS_rt_sigaction, kUnblockableSignal, &action, nullptr, sizeof(long));
  for_each_other_thread([](int thread_id) {
    if (may_have_temporary_mask(thread_id)) request_unblocking(thread_id);
  });
  int thread_id = 0;
  for (int count = 0; count < kMaskCheckCount && (thread_id = signal_blocking_threads()); ++count) {
    call_kernel(SYS_nanosleep, &kMaskCheckInterval, nullptr);
  }
  // The C library's handler ignores a late request.
  call_kernel(SYS_rt_sigaction, kUnblockableSignal, &original_action, nullptr, sizeof(long));
  if (thread_id != 0) return fmt::format("thread {} blocks SIGSYS", thread_id);
  return std::nullopt;
}

}  // namespace tidemark
