#include "cli/launch/terminal.h"

#include <sys/prctl.h>

#include <array>
#include <thread>

#include "common/signal_watcher.h"
#include "stdio/input_reader.h"
#include "stdio/output_forwarder.h"

namespace tidemark {
namespace {

[[noreturn]] void forward_terminal_to_parent(pid_t parent_id, TerminalInput& input) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_id) std::_Exit(0);
  std::vector<int> signal_numbers = list_terminal_signals();
  signal_numbers.push_back(SIGTERM);
  const sigset_t signals = block_signals(signal_numbers);
  input.start_sending();
  for (;;) {
    forward_next_signal(signals, [parent_id](int number) {
      ::kill(number == SIGSTOP || number == SIGCONT ? -parent_id : parent_id, number);
    });
  }
}

}  // namespace

sigset_t block_signals(const std::vector<int>& signal_numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : signal_numbers) ::sigaddset(&signals, number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

std::vector<int> list_terminal_signals() {
  std::vector<int> signal_numbers = {SIGTSTP, SIGHUP};
  std::erase_if(signal_numbers, is_signal_ignored);
  // A script's background commands ignore these two, but a job must not outlive Ctrl-C.
  signal_numbers.insert(signal_numbers.end(), {SIGINT, SIGQUIT});
  return signal_numbers;
}

void forward_next_signal(const sigset_t& signals, const std::function<void(int)>& forward_signal) {
  const int number = ::sigwaitinfo(&signals, nullptr);
  if (number < 0) return;
  if (number != SIGTSTP) return forward_signal(number);
  forward_signal(SIGSTOP);
  ::raise(SIGTSTP);
  const sigset_t stop_signal = block_signals({SIGTSTP});
  // The process stops in this call, unless its group is orphaned.
  ::pthread_sigmask(SIG_UNBLOCK, &stop_signal, nullptr);
  block_signals({SIGTSTP});
  forward_signal(SIGCONT);
}

TerminalInput::TerminalInput() {
  if (::isatty(STDIN_FILENO) != 0) pipe_ = create_pipe();
}

void TerminalInput::start_sending() {
  if (std::exchange(pipe_.read_end, {}).get() < 0) return;
  std::thread([pipe = std::move(pipe_.write_end)] {
    block_signals({SIGPIPE});
    std::array<char, 4096> buffer;
    for (;;) {
      const ssize_t size = read_input(STDIN_FILENO, buffer);
      if (size <= 0 || write_output(pipe.get(), std::string_view(buffer.data(), size)) != 0) return;
    }
  }).detach();
}

void TerminalInput::start_receiving() {
  if (pipe_.read_end.get() < 0) return;
  check_system_call(::dup2(pipe_.read_end.get(), STDIN_FILENO), "dup2");
  pipe_ = {};
}

void become_group_leader() {
  const pid_t process_id = ::getpid();
  if (::getpgrp() == process_id) return;
  TerminalInput input;
  if (check_system_call(::fork(), "fork") == 0) forward_terminal_to_parent(process_id, input);
  check_system_call(::setpgid(0, 0), "setpgid");
  block_signals({SIGTTOU});
  input.start_receiving();
}

}  // namespace tidemark
