#include "node/workers/worker_exit.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "channel/replay_messages.h"
#include "common/subprocess.h"

namespace tidemark {
namespace {

bool is_kill_signal(int number) { return number == SIGKILL || number == SIGTERM; }

// A wrapper's status is that of its last command, and so says nothing about the program unless it
// names a signal. Python's subprocess module reports the negated number, here only of a crash.
bool can_hide_kill_signal(int status) {
  const bool names_signal = status > kSignalStatusOffset && status < kSignalStatusOffset + NSIG;
  return !names_signal && status != 256 - SIGSEGV && status != 256 - SIGBUS;
}

}  // namespace

std::string describe_wait_status(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  return fmt::format("was killed by signal {} ({})", WTERMSIG(wait_status),
                     ::strsignal(WTERMSIG(wait_status)));
}

bool has_ended_by_blockable_signal(int wait_status) {
  const sigset_t signals = get_signals_blocked_for_restore();
  const int number = WIFSIGNALED(wait_status) ? WTERMSIG(wait_status)
                                              : WEXITSTATUS(wait_status) - kSignalStatusOffset;
  return ::sigismember(&signals, number) == 1;
}

WorkerExit classify_worker_exit(Rank rank, int wait_status, bool has_wrapped_program_vanished) {
  using enum WorkerExit::Kind;
  if (WIFSIGNALED(wait_status)) {
    const int number = WTERMSIG(wait_status);
    if (is_kill_signal(number)) return {killed};
    return {failed, kSignalStatusOffset + number,
            fmt::format("rank {} was terminated by signal {} ({})", to_index(rank), number,
                        ::strsignal(number))};
  }
  const int status = WEXITSTATUS(wait_status);
  if (is_kill_signal(status - kSignalStatusOffset) ||
      (has_wrapped_program_vanished && can_hide_kill_signal(status))) {
    return {killed};
  }
  if (status == 0) return {succeeded};
  return {failed, status, fmt::format("rank {} exited with status {}", to_index(rank), status)};
}

}  // namespace tidemark
