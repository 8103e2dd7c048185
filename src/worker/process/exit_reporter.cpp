#include "worker/process/exit_reporter.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <thread>

#include "common/posix.h"
#include "interpose/redirection.h"
#include "restart/dispatch/call_log.h"
#include "restart/system/raw_system_call.h"
#include "worker/process/process_identity.h"

namespace tidemark {
namespace {

// The fault handler reports SIGSEGV and SIGBUS.
constexpr std::array kReportedSignals{SIGABRT, SIGALRM, SIGFPE,  SIGILL, SIGPIPE,
                                      SIGSYS,  SIGTRAP, SIGXCPU, SIGXFSZ};

ExitCallback exit_callback = nullptr;
bool has_successful_quick_exit = false;

// The application's latest two handlers of SIGTERM. Each has its own kernel handler, by which
// to_application_handler() finds the previous one after it was replaced.
std::array<std::atomic<sighandler_t>, 2> termination_handlers;
std::atomic<unsigned> termination_handler_count = 0;
std::atomic<unsigned> termination_count = 0;
// The kernel's identifiers of the processes in which these have last happened.
std::atomic<int> terminated_process_id = 0;
std::atomic<int> visibly_terminated_process_id = 0;
std::atomic<bool> detects_external_termination = false;

// The kernel fills `information` only for an action with SA_SIGINFO.
bool is_own_termination(const siginfo_t* information) {
  struct sigaction action {};
  return ::sigaction(SIGTERM, nullptr, &action) == 0 && (action.sa_flags & SA_SIGINFO) != 0 &&
         (information->si_code == SI_TIMER || information->si_pid == get_real_process_id());
}

template <size_t Index>
void handle_termination(int signal, siginfo_t* information, void* context) {
  ++termination_count;
  if (!has_raised_termination.exchange(false)) {
    terminated_process_id = get_real_process_id();
    set_terminating(true);
    if (detects_external_termination && !is_own_termination(information)) {
      accepted_termination_process_id = get_real_process_id();
    }
  }
  struct sigaction action {};
  action.sa_handler = termination_handlers[Index];
  action.sa_sigaction(signal, information, context);
}

sighandler_t get_termination_wrapper(size_t index) {
  struct sigaction action {};
  action.sa_sigaction = index == 0 ? handle_termination<0> : handle_termination<1>;
  return action.sa_handler;
}

void report_exit_status(int status) { report_exit(W_EXITCODE(status & 0xff, 0)); }

// The raised signal is delivered on return, so a core dump shows the original instruction.
void handle_fatal_signal(int signal) {
  report_exit(W_EXITCODE(0, signal));
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void wrap_immediate_exit(int status) {
  report_exit_status(status);
  ::_exit(status);
}

void report_failure_status(int status) {
  if ((status & 0xff) != 0) report_exit_status(status);
}

void wrap_quick_exit(int status) {
  report_failure_status(status);
  has_successful_quick_exit = (status & 0xff) == 0;
  std::quick_exit(status);
}

// Success is reported last, so that a kill during an exit handler restarts the rank. Handlers run
// in the reverse order of their registration.
[[gnu::constructor]] void register_last_quick_exit_handler() {
  std::at_quick_exit([] {
    if (has_successful_quick_exit) report_exit_status(0);
  });
}

// A handler that a destructor registers follows the destructors of all libraries.
[[gnu::destructor]] void register_last_exit_handler() {
  if (exit_callback == nullptr) return;
  ::on_exit(
      [](int status, void*) {
        if ((status & 0xff) != 0) return;
        // This is the final flush of exit(). Unlike fflush(), it waits for no stream's lock.
        ::fcloseall();
        report_exit_status(status);
      },
      nullptr);
}

}  // namespace

void install_exit_reporter(ExitCallback callback) {
  exit_callback = callback;
  record_process_identity();
  ::on_exit([](int status, void*) { report_failure_status(status); }, nullptr);
  for (const int signal : kReportedSignals) {
    struct sigaction action {};
    check_system_call(::sigaction(signal, nullptr, &action), "sigaction");
    if (action.sa_handler == SIG_DFL) std::signal(signal, handle_fatal_signal);
  }
  struct sigaction action {};
  check_system_call(::sigaction(SIGTERM, nullptr, &action), "sigaction");
  action.sa_handler = to_kernel_handler(SIGTERM, action.sa_handler);
  check_system_call(::sigaction(SIGTERM, &action, nullptr), "sigaction");
  redirect_functions({{"_exit", wrap_immediate_exit},
                      {"_Exit", wrap_immediate_exit},
                      {"quick_exit", wrap_quick_exit}});
}

void report_exit(int wait_status) {
  if (exit_callback != nullptr && is_worker_process()) exit_callback(wait_status);
}

unsigned get_termination_count() { return termination_count; }

bool has_received_termination() { return terminated_process_id == get_real_process_id(); }

void start_external_termination_detection() {
  struct sigaction action {};
  check_system_call(::sigaction(SIGTERM, nullptr, &action), "sigaction");
  if (to_application_handler(action.sa_handler) != action.sa_handler) {
    action.sa_flags |= SA_SIGINFO;
    check_system_call(::sigaction(SIGTERM, &action, nullptr), "sigaction");
  }
  accepted_termination_process_id = 0;
  detects_external_termination = true;
}

bool has_external_termination() { return accepted_termination_process_id == get_real_process_id(); }

void mark_terminations_visible() { visibly_terminated_process_id = terminated_process_id.load(); }

bool is_termination_discardable() {
  return has_received_termination() && visibly_terminated_process_id != terminated_process_id;
}

void wait_for_node_shutdown() { std::this_thread::sleep_for(std::chrono::milliseconds(500)); }

sighandler_t to_kernel_handler(int signal, sighandler_t handler) {
  // After vfork(), the call filter would store a child's handler in its parent's table.
  if (!is_worker_process()) return handler;
  if (signal == SIGTERM && handler != SIG_DFL && handler != SIG_IGN && handler != SIG_ERR) {
    const size_t index = ++termination_handler_count % termination_handlers.size();
    termination_handlers[index] = handler;
    return get_termination_wrapper(index);
  }
  const bool is_reported = std::ranges::count(kReportedSignals, signal) != 0;
  return is_reported && handler == SIG_DFL ? handle_fatal_signal : handler;
}

sighandler_t to_application_handler(sighandler_t handler) {
  for (size_t index = 0; index < termination_handlers.size(); ++index) {
    if (handler == get_termination_wrapper(index)) return termination_handlers[index];
  }
  return handler == handle_fatal_signal ? SIG_DFL : handler;
}

}  // namespace tidemark
