#include "transport/handshake.h"

namespace tidemark::transport {

Hello create_hello(const TransportOptions& options, const DialTarget& target) {
  return {.lane = target.lane,
          .has_destination_incarnation = target.incarnation.has_value(),
          .stream_index = target.stream_index,
          .is_encrypted = options.is_encrypted,
          .source_node = options.self.node,
          .destination_node = target.node,
          .source_incarnation = options.self.incarnation,
          .destination_incarnation = target.incarnation.value_or(0),
          .source_process = get_own_process_identity()};
}

HelloStatus check_hello(const Hello& hello, const TransportOptions& options) {
  if (hello.version != kProtocolVersion) return HelloStatus::wrong_version;
  if (hello.destination_node != options.self.node) return HelloStatus::wrong_node;
  if (hello.has_destination_incarnation != 0 &&
      hello.destination_incarnation != options.self.incarnation) {
    return HelloStatus::wrong_incarnation;
  }
  if ((hello.is_encrypted != 0) != options.is_encrypted) return HelloStatus::wrong_encryption;
  return HelloStatus::accepted;
}

const char* describe_encryption_mismatch(const TransportOptions& options) {
  return options.is_encrypted
             ? "has --no-encryption, but this node does not; pass it to all nodes or to none"
             : "lacks --no-encryption, but this node has it; pass it to all nodes or to none";
}

}  // namespace tidemark::transport
