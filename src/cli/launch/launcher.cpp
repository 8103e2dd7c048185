#include "cli/launch/launcher.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "cli/launch/job_supervisor.h"
#include "cli/launch/terminal.h"

namespace tidemark {
namespace {

// A shell continues its script after Ctrl-C unless the command has died of the signal.
void raise_sigint() {
  std::signal(SIGINT, SIG_DFL);
  ::raise(SIGINT);
  const sigset_t signals = block_signals({SIGINT});
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

int wait_for_supervisor(pid_t supervisor, const sigset_t& signals, const FileDescriptor& pipe) {
  int status = 0;
  bool is_interrupted = false;
  while (check_system_call(::waitpid(supervisor, &status, WNOHANG), "waitpid") == 0) {
    forward_next_signal(signals, [&](int number) {
      is_interrupted |= number == SIGINT;
      const auto byte = static_cast<char>(number);
      if (number != SIGCHLD) std::ignore = ::write(pipe.get(), &byte, 1);
    });
  }
  if (is_interrupted && status == W_EXITCODE(kSignalStatusOffset + SIGINT, 0)) raise_sigint();
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  spdlog::error("the job's supervisor process was killed by signal {}", WTERMSIG(status));
  return kSignalStatusOffset + WTERMSIG(status);
}

}  // namespace

int launch_job(const LaunchOptions& options) {
  const SnapshotOptions& snapshots = options.job.snapshots;
  reserve_job_signals(options.job);
  std::vector<int> signal_numbers = list_terminal_signals();
  signal_numbers.insert(signal_numbers.end(), {SIGTERM, SIGCHLD});
  if (!snapshots.directory.empty()) signal_numbers.push_back(snapshots.signal_number);
  const sigset_t signals = block_signals(signal_numbers);
  // Writes then fail or proceed, instead of ending or stopping the process.
  block_signals({SIGPIPE, SIGTTOU});

  Pipe signal_pipe = create_pipe();
  TerminalInput terminal_input;
  if (const pid_t supervisor = check_system_call(::fork(), "fork")) {
    signal_pipe.read_end = {};
    if (!options.job.is_doctor) terminal_input.start_sending();
    return wait_for_supervisor(supervisor, signals, signal_pipe.write_end);
  }
  // With its own group and name, the supervisor gets no signal that is meant for the launcher, such
  // as that of `pkill tidemark`.
  ::setpgid(0, 0);
  ::prctl(PR_SET_NAME, "tdm-supervisor");
  signal_pipe.write_end = {};
  terminal_input.start_receiving();
  return supervise_job(options, std::move(signal_pipe.read_end));
}

}  // namespace tidemark
