// The messages between the processes of a launch, which form a tree:
//
//   supervisor -> [relay ->] [ssh -> agent ->] node
//
// Commands travel towards the nodes, and events towards the supervisor. Each message is one line
// with a prefix, because a login shell may print to the same stream.
#pragma once

#include <optional>
#include <string>

#include "common/identifiers.h"
#include "stdio/input_reader.h"
#include "stdio/stream_merger.h"

namespace tidemark {

enum class ControlKind : char {
  // Heartbeats travel in both directions, between neighbours.
  heartbeat = '.',

  // The first commands prepare the receiver. Their texts are an argument of the program,
  // NAME=VALUE, a number of bytes, and an encoded JobDescription, which starts the nodes.
  add_argument = 'P',
  set_variable = 'V',
  raise_stack_limit = 'L',
  start_job = 'J',
  // The text of these two is the number of a signal for a node, or for its process group.
  signal_node = 'N',
  signal_group = 'G',
  // The text is an encoded InputChunk.
  add_input = 'I',
  // The text is an encoded StreamText. The bytes before its offset have been received. For a cut
  // they
  // have been written, apart from its own, which are the incomplete line. Later ones may overtake
  // it.
  acknowledge_stream = 'A',
  // The text says why the launcher's output is incomplete. It precedes the next cut's
  // acknowledgement.
  report_lost_output = 'E',
  // The text is the index of a node whose ssh has exited, so that no node waits for its start.
  skip_node = 'S',
  // The job has ended. From now on, nodes that are stopped or do not exit in time are killed.
  finish_job = 'F',
  // The launcher's machine is shutting down, and the job is to continue without it.
  detach_job = 'D',
  // The launcher has been killed, and its nodes must end unless they are detached.
  abort_job = 'K',

  // The text of these two events is a piece of the node's standard output or standard error.
  output = 'o',
  error_output = 'e',
  // The text is an encoded StreamText.
  stream_text = 't',
  // The text is the offset of the chunk.
  input_requested = 'i',
  // The text is an encoded NodeResult.
  result = 'r',
  // The text says how the node has exited.
  exited = 'x',
  restarted = 's',
  // See NodeOptions::on_initialized. This event ends at the node's parent.
  initialized = 'n',
  // These two report changes of NodeSet::is_node_active().
  activated = '+',
  deactivated = '-',
  // The node's agent has executed start_job.
  started = 'b',
  // The node's agent has executed detach_job.
  detached = 'd',

  // The text is a line that has no prefix, with its terminator.
  foreign_line = '?',
};

inline constexpr NodeId kAllNodes{UINT32_MAX};

struct ControlMessage {
  ControlKind kind = ControlKind::heartbeat;
  // This node is the source of an event, or the destination of a command.
  NodeId node = kAllNodes;
  // The text may contain any bytes.
  std::string text;
};

std::string encode_control_message(const ControlMessage& message);

// Splits a stream into messages.
class ControlDecoder {
 public:
  void append_bytes(std::string_view bytes);
  std::optional<ControlMessage> take_message();

 private:
  std::string buffer_;
  size_t consumed_size_ = 0;
};

// `kind` is signal_node or signal_group.
ControlMessage create_signal_command(ControlKind kind, int signal_number);

ControlMessage create_input_command(NodeId node, const InputChunk& chunk);
// Throws std::exception if the command is malformed.
InputChunk decode_input_command(const ControlMessage& command);

ControlMessage create_stream_event(NodeId node, const StreamText& piece);
// `node` has sent `piece`.
ControlMessage create_stream_acknowledgement(NodeId node, const StreamText& piece,
                                             std::string_view cut_line = {});
// Decodes either of these two. Throws std::exception if the message is malformed.
StreamText decode_stream_event(const ControlMessage& event);

}  // namespace tidemark
