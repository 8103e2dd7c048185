#include "cli/launch/supervisor_connection.h"

#include <array>

#include "stdio/output_forwarder.h"

namespace tidemark {

JobDescription SupervisorConnection::receive_job() {
  return decode_job(receive_command().value_or(ControlMessage{}).text);
}

std::optional<ControlMessage> SupervisorConnection::receive_command() {
  std::array<char, 65536> buffer;
  for (;;) {
    if (std::optional<ControlMessage> command = decoder_.take_message()) return command;
    const ssize_t size = TEMP_FAILURE_RETRY(::read(STDIN_FILENO, buffer.data(), buffer.size()));
    if (size <= 0) return std::nullopt;
    decoder_.append_bytes(std::string_view(buffer.data(), size));
  }
}

void SupervisorConnection::send_event(ControlKind kind, std::string text) const {
  write_output(STDIN_FILENO, encode_control_message({kind, node_, std::move(text)}));
}

}  // namespace tidemark
