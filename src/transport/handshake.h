// The messages that open a connection, after TLS has authenticated both ends. No I/O.
//
//   dialer -> acceptor   Hello           identities, lane and version
//   acceptor -> dialer   HelloReply      identity and status
//   dialer -> acceptor   kConfirmation   the dialer still needs the connection; frames follow
//
// They are TLS records. The frames are not: their keys or checksum seeds come from TLS's exporter.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "transport/process_identity.h"
#include "transport/transport.h"

namespace tidemark::transport {

// Changes with the format of the handshake, of frames or of any service's messages.
inline constexpr uint32_t kProtocolVersion = 15;
inline constexpr const char* kVersionMismatchAdvice =
    "install the same Tidemark version on all hosts";
// See TlsContext.
inline constexpr std::string_view kProtocolName = "transport";

struct DialTarget {
  NodeId node{};
  // Nothing: whichever incarnation listens.
  std::optional<uint64_t> incarnation;
  Lane lane{};
  uint16_t stream_index = 0;
};

struct Hello {
  uint32_t version = kProtocolVersion;
  Lane lane{};
  uint8_t has_destination_incarnation = 0;
  uint16_t stream_index = 0;
  uint32_t is_encrypted = 1;
  // Authenticates kSecondaryMarker, which precedes TLS.
  uint32_t is_secondary = 0;
  NodeId source_node{};
  NodeId destination_node{};
  uint64_t source_incarnation = 0;
  uint64_t destination_incarnation = 0;
  // The sender of this message needs no message of this lane with a lower sequence number.
  uint64_t resume_sequence = 0;
  ProcessIdentity source_process;
};

enum class HelloStatus : uint32_t {
  accepted,
  wrong_node,
  wrong_incarnation,
  wrong_version,
  wrong_encryption,
  busy,
  redirected,
};

struct HelloReply {
  HelloStatus status{};
  NodeId node{};
  uint64_t incarnation = 0;
  uint64_t resume_sequence = 0;
  // With HelloStatus::redirected, the IP address to dial instead, as text that is padded with
  // zeros.
  std::array<char, 48> network_address{};
  ProcessIdentity process;
};

inline constexpr const char* kConfirmation = "confirmed";

Hello create_hello(const TransportOptions& options, const DialTarget& target);
// Checks that `hello` is meant for the transport with `options`. Never returns `busy` or
// `redirected`.
HelloStatus check_hello(const Hello& hello, const TransportOptions& options);
// Completes a sentence whose subject is a peer that disagrees with `options.is_encrypted`.
const char* describe_encryption_mismatch(const TransportOptions& options);

template <class Message>
std::string encode_handshake_message(const Message& message) {
  static_assert(std::has_unique_object_representations_v<Message>);
  return {reinterpret_cast<const char*>(&message), sizeof message};
}

// Ignores additional bytes, so that the version of a later, longer Hello can be refused. For
// the same reason, the final ProcessIdentity may be missing, as it is in earlier versions.
template <class Message>
std::optional<Message> decode_handshake_message(std::string_view bytes) {
  if (bytes.size() < sizeof(Message) - sizeof(ProcessIdentity)) return std::nullopt;
  Message message;
  std::memcpy(&message, bytes.data(), std::min(bytes.size(), sizeof message));
  return message;
}

}  // namespace tidemark::transport
