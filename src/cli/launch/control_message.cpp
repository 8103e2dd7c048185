#include "cli/launch/control_message.h"

#include <fmt/format.h>

#include <charconv>

#include "membership/store/string_codec.h"

namespace tidemark {
namespace {

// A line has this prefix, the kind, the node's index, a space and the escaped text.
constexpr std::string_view kLinePrefix = "\036tidemark ";
constexpr size_t kMaxLineSize = size_t{64} << 20;

std::string unescape_text(std::string_view escaped_text) {
  std::string text;
  text.reserve(escaped_text.size());
  for (size_t index = 0; index < escaped_text.size(); ++index) {
    if (escaped_text[index] != '\\' || index + 1 == escaped_text.size()) {
      text += escaped_text[index];
    } else {
      text += escaped_text[++index] == 'n' ? '\n' : '\\';
    }
  }
  return text;
}

}  // namespace

std::string encode_control_message(const ControlMessage& message) {
  std::string line =
      fmt::format("{}{}{} ", kLinePrefix, static_cast<char>(message.kind), to_index(message.node));
  for (const char character : message.text) {
    if (character == '\n' || character == '\\') line += '\\';
    line += character == '\n' ? 'n' : character;
  }
  line += '\n';
  return line;
}

void ControlDecoder::append_bytes(std::string_view bytes) {
  buffer_.erase(0, std::exchange(consumed_size_, 0)).append(bytes);
}

std::optional<ControlMessage> ControlDecoder::take_message() {
  std::string_view line = std::string_view(buffer_).substr(consumed_size_);
  if (const size_t end = line.find('\n'); end != std::string_view::npos) {
    line = line.substr(0, end + 1);
  } else if (line.size() < kMaxLineSize) {
    return std::nullopt;
  }
  const size_t space = line.find(' ', kLinePrefix.size() + 1);
  if (!line.starts_with(kLinePrefix) || space == std::string_view::npos) {
    // A message may follow foreign text that has no terminator.
    std::string text(line.substr(0, line.find(kLinePrefix, 1)));
    consumed_size_ += text.size();
    if (!text.ends_with('\n')) text += '\n';
    return ControlMessage{ControlKind::foreign_line, kAllNodes, std::move(text)};
  }
  consumed_size_ += line.size();
  uint32_t node_index = 0;
  std::from_chars(&line[kLinePrefix.size() + 1], &line[space], node_index);
  return ControlMessage{static_cast<ControlKind>(line[kLinePrefix.size()]), NodeId{node_index},
                        unescape_text(line.substr(space + 1, line.size() - space - 2))};
}

ControlMessage create_signal_command(ControlKind kind, int signal_number) {
  return {kind, kAllNodes, std::to_string(signal_number)};
}

ControlMessage create_input_command(NodeId node, const InputChunk& chunk) {
  return {ControlKind::add_input, node, encode_string(chunk)};
}

ControlMessage create_stream_event(NodeId node, const StreamText& piece) {
  return {ControlKind::stream_text, node, encode_string(piece)};
}

ControlMessage create_stream_acknowledgement(NodeId node, const StreamText& piece,
                                             std::string_view cut_line) {
  return {ControlKind::acknowledge_stream, node,
          encode_string(StreamText{.stream = piece.stream,
                                   .offset = piece.get_end_offset(),
                                   .text = std::string(cut_line),
                                   .is_cut = piece.is_cut})};
}

StreamText decode_stream_event(const ControlMessage& event) {
  if (auto piece = decode_string<StreamText>(event.text)) return std::move(*piece);
  throw std::runtime_error("a node sent a malformed piece of a rank's output");
}

InputChunk decode_input_command(const ControlMessage& command) {
  if (auto chunk = decode_string<InputChunk>(command.text)) return std::move(*chunk);
  throw std::runtime_error("the launcher sent a malformed chunk of standard input");
}

}  // namespace tidemark
