// Serialization to and from the std::string values of a MembershipStore.
#pragma once

#include <string>

#include "common/serialization.h"

namespace tidemark {

template <class Value>
std::string encode_string(const Value& value) {
  const Bytes bytes = encode_value(value);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <class Value>
[[nodiscard]] std::optional<Value> decode_string(const std::string& text) {
  return decode_value<Value>(Bytes::copy_from(std::as_bytes(std::span(text))));
}

}  // namespace tidemark
