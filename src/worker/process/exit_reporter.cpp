#include "worker/process/exit_reporter.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "common/posix.h"
#include "interpose/redirection.h"
#include "worker/process/process_identity.h"
#include "worker/process/termination.h"

namespace tidemark {
namespace {

// The fault handler reports SIGSEGV and SIGBUS.
constexpr std::array kReportedSignals{SIGABRT, SIGALRM, SIGFPE,  SIGILL, SIGPIPE,
                                      SIGSYS,  SIGTRAP, SIGXCPU, SIGXFSZ};

ExitCallback exit_callback = nullptr;
bool has_successful_quick_exit = false;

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
  if (exit_callback == nullptr && get_termination_count() == 0) return;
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

void redirect_exit_functions() {
  static constinit bool is_redirected = false;
  if (std::exchange(is_redirected, true)) return;
  redirect_functions({{"_exit", wrap_immediate_exit},
                      {"_Exit", wrap_immediate_exit},
                      {"quick_exit", wrap_quick_exit}});
}

void install_exit_reporter(ExitCallback callback) {
  exit_callback = callback;
  record_process_identity();
  ::on_exit([](int status, void*) { report_failure_status(status); }, nullptr);
  for (const int signal : kReportedSignals) {
    struct sigaction action {};
    check_system_call(::sigaction(signal, nullptr, &action), "sigaction");
    if (action.sa_handler == SIG_DFL) std::signal(signal, handle_fatal_signal);
  }
  wrap_termination_handler();
  redirect_exit_functions();
}

void report_exit(int wait_status) {
  if (!is_worker_process()) return;
  if (exit_callback != nullptr) return exit_callback(wait_status);
  if (wait_status == 0) kill_worker_if_terminated();
}

sighandler_t to_kernel_handler(int signal, sighandler_t handler) {
  // After vfork(), the call filter would store a child's handler in its parent's table.
  if (!is_worker_process()) return handler;
  if (signal == SIGTERM) return to_kernel_termination_handler(handler);
  const bool is_reported =
      exit_callback != nullptr && std::ranges::count(kReportedSignals, signal) != 0;
  return is_reported && handler == SIG_DFL ? handle_fatal_signal : handler;
}

sighandler_t to_application_handler(sighandler_t handler) {
  return handler == handle_fatal_signal ? SIG_DFL : to_application_termination_handler(handler);
}

}  // namespace tidemark
