#include "cli/launch/child_process.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

namespace tidemark {
namespace {

// Both ends of the result can be read and written.
Pipe create_socket_pair() {
  std::array<int, 2> ends{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()),
                    "creating a socket (see ulimit -n)");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

// Leaves the state in place, so that the process ID cannot be reused yet.
bool has_child_state(const Subprocess& child, int wait_options) {
  siginfo_t information{};
  ::waitid(P_PID, child.get_process_id(), &information, wait_options | WNOWAIT);
  return information.si_pid != 0;
}

}  // namespace

ChildProcess::ChildProcess(asio::io_context& io_context, const ChildOptions& options)
    : node_(options.node), on_event_(options.on_event) {
  SubprocessOptions leader{
      .command = options.command, .descriptors = options.descriptors, .scope = ProcessScope::group};
  std::vector<FileDescriptor> child_ends;
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    const auto on_data = [this, number, has_events = options.event_descriptors.contains(number)](
                             std::string_view bytes) {
      if (bytes.empty()) return;
      if (has_events) return decode_events(decoders_.at(number), bytes);
      on_event_({number == STDOUT_FILENO ? ControlKind::output : ControlKind::error_output, node_,
                 std::string(bytes)});
    };
    Pipe pipe = number == STDIN_FILENO ? create_socket_pair() : create_pipe();
    streams_.at(number) =
        std::make_unique<AsyncStream>(io_context, std::move(pipe.read_end), on_data);
    leader.descriptors[number] = child_ends.emplace_back(std::move(pipe.write_end)).get();
  }
  if (options.shares_command_socket) {
    leader.descriptors[kCommandSocketDescriptor] = streams_[STDIN_FILENO]->get_descriptor();
  }
  leader_ = std::make_unique<Subprocess>(leader);
}

ChildProcess::~ChildProcess() {
  if (leader_) signal_group(SIGKILL);
}

void ChildProcess::decode_events(ControlDecoder& decoder, std::string_view bytes) {
  decoder.append_bytes(bytes);
  while (std::optional<ControlMessage> event = decoder.take_message()) {
    if (event->kind == ControlKind::foreign_line) {
      on_event_({ControlKind::error_output, node_, std::move(event->text)});
    } else {
      on_event_(*event);
    }
  }
}

void ChildProcess::send_commands(std::string_view encoded_commands) {
  streams_[STDIN_FILENO]->write_bytes(encoded_commands);
}

void ChildProcess::set_output_paused(bool is_paused) {
  streams_[STDOUT_FILENO]->set_reading_paused(is_paused);
  streams_[STDERR_FILENO]->set_reading_paused(is_paused);
}

void ChildProcess::signal_leader(int signal_number) const {
  ::kill(leader_->get_process_id(), signal_number);
}

void ChildProcess::signal_group(int signal_number) const {
  ::kill(-leader_->get_process_id(), signal_number);
}

bool ChildProcess::is_stopped() const { return has_child_state(*leader_, WSTOPPED | WNOHANG); }

bool ChildProcess::has_exited() const { return has_child_state(*leader_, WEXITED | WNOHANG); }

void ChildProcess::close_input_and_wait() {
  streams_[STDIN_FILENO]->shut_down_output();
  signal_leader(SIGCONT);
  has_child_state(*leader_, WEXITED);
}

std::optional<int> ChildProcess::collect_exit() {
  if (!has_exited()) return std::nullopt;
  signal_group(SIGKILL);
  const int wait_status = std::exchange(leader_, nullptr)->wait_for_status();
  for (const int number : {STDOUT_FILENO, STDERR_FILENO, STDIN_FILENO}) {
    streams_.at(number)->drain_input();
  }
  return wait_status;
}

}  // namespace tidemark
