// Ownership and strings for the code that protobuf-c generates from messages.proto.
#pragma once

#include <messages.pb-c.h>

#include <memory>
#include <string>

#include "membership/store/membership_store.h"

namespace tidemark::etcd {

// The result refers to `text`, and protobuf-c only reads it.
inline ProtobufCBinaryData view_bytes(const std::string& text) {
  return {text.size(), reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()))};
}

inline std::string copy_bytes(ProtobufCBinaryData bytes) {
  return {bytes.data, bytes.data + bytes.len};
}

inline std::string encode_message(const ProtobufCMessage& message) {
  std::string bytes(protobuf_c_message_get_packed_size(&message), '\0');
  protobuf_c_message_pack(&message, reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

// `unpack` is the generated function of the message's type. Throws StoreUnavailable if `bytes` are
// malformed.
template <class Message>
auto decode_message(Message* (*unpack)(ProtobufCAllocator*, size_t, const uint8_t*),
                    const std::string& bytes) {
  const auto free_message = [](Message* message) {
    protobuf_c_message_free_unpacked(&message->base, nullptr);
  };
  std::unique_ptr<Message, decltype(free_message)> message(
      unpack(nullptr, bytes.size(), view_bytes(bytes).data));
  if (!message) throw StoreUnavailable("etcd sent a malformed Protocol Buffers message");
  return message;
}

// Returns the nested message `field`. Throws StoreUnavailable if it is absent.
template <class Message>
const Message& require_field(const Message* field) {
  if (field == nullptr) throw StoreUnavailable("etcd sent an incomplete response");
  return *field;
}

}  // namespace tidemark::etcd
