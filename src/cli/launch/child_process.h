#pragma once

#include <array>
#include <set>

#include "cli/launch/async_stream.h"
#include "cli/launch/control_message.h"
#include "common/subprocess.h"
#include "node/workers/worker_exit.h"

namespace tidemark {

// With ChildOptions::shares_command_socket, the child has the parent's end of its standard input
// at this descriptor, and can write commands to itself.
inline constexpr int kCommandSocketDescriptor = 3;

struct ChildOptions {
  std::vector<std::string> command;
  // See SubprocessOptions::descriptors. The standard streams are added.
  std::map<int, int> descriptors;
  // The child reads commands from its standard input, which is a socket, and writes events to these
  // descriptors: STDIN_FILENO, STDOUT_FILENO or both.
  std::set<int> event_descriptors{STDOUT_FILENO};
  bool shares_command_socket = false;
  // Output on the other standard streams, and foreign lines, become events of this node.
  NodeId node{};
  // The handler must not destroy the ChildProcess.
  std::function<void(const ControlMessage&)> on_event;
};

// A node, an ssh client or a relay, as the leader of a new process group. The group is killed when
// the leader exits or this object is destroyed. The constructor throws std::system_error.
class ChildProcess {
 public:
  ChildProcess(asio::io_context& io_context, const ChildOptions& options);
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  // `encoded_commands` come from encode_control_message().
  void send_commands(std::string_view encoded_commands);
  bool has_queued_commands() const { return streams_[STDIN_FILENO]->get_queued_size() != 0; }
  // Pauses the reading of the child's standard output and standard error.
  void set_output_paused(bool is_paused);

  pid_t get_process_id() const { return leader_->get_process_id(); }
  void signal_leader(int signal_number) const;
  void signal_group(int signal_number) const;
  bool is_stopped() const;
  bool has_exited() const;
  // Closes the child's standard input, and blocks until the child has exited.
  void close_input_and_wait();
  // If the leader has exited, passes on its last events and returns the status from waitpid(). No
  // other call may follow one that returns a value.
  std::optional<int> collect_exit();
  // For a leader that outlasts SIGKILL: the destructor then does not wait for it.
  void abandon_process() { leader_->abandon_process(); }

 private:
  void decode_events(ControlDecoder& decoder, std::string_view bytes);

  NodeId node_;
  std::function<void(const ControlMessage&)> on_event_;
  // The index is the number of the child's descriptor.
  std::array<ControlDecoder, 2> decoders_;
  std::array<std::unique_ptr<AsyncStream>, 3> streams_;
  std::unique_ptr<Subprocess> leader_;
};

}  // namespace tidemark
