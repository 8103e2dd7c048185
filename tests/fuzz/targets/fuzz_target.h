// The decoders of the project, in a form that any mutation engine can drive.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"

namespace tidemark::test {

struct FuzzTarget {
  std::string name;
  // Returns whether the decoder accepted the input. Aborts if a property of its result is violated.
  std::function<bool(const std::string& input)> decode_input;
  // Valid inputs, the same in every call.
  std::function<std::vector<std::string>()> create_seeds;
  // Mutations in the seeded test. 0 if the tests of the decoder's own module have such a run.
  int seeded_input_count = 5000;
};

// For the targets that write each input to a file.
constexpr int kFileInputCount = 300;

// Turns the exception that a decoder documents into a rejection. Any other one is a failure.
template <class Error>
auto reject_on(void (*decode)(const std::string&)) {
  return [decode](const std::string& input) {
    try {
      decode(input);
      return true;
    } catch (const Error&) {
      return false;
    }
  };
}

// Frames, the handshake and diffs.
std::vector<FuzzTarget> get_stream_targets();
// What common/serialization.h decodes, and the launcher's control streams.
std::vector<FuzzTarget> get_message_targets();
// Snapshots, host lists and Slurm's variables.
std::vector<FuzzTarget> get_file_targets();
// Process images, checkpoint parts, input logs and call logs.
std::vector<FuzzTarget> get_restart_targets();

inline std::vector<FuzzTarget> get_fuzz_targets() {
  std::vector<FuzzTarget> targets;
  for (const auto& group :
       {get_stream_targets(), get_message_targets(), get_file_targets(), get_restart_targets()}) {
    targets.insert(targets.end(), group.begin(), group.end());
  }
  return targets;
}

// The allocation has the exact size, so that a sanitizer detects a read past the end.
inline Bytes to_bytes(std::string_view text) {
  return Bytes::copy_from(std::as_bytes(std::span(text)));
}

inline std::string to_text(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <class Value>
std::string to_raw_text(const Value& value) {
  return to_text(std::as_bytes(std::span(&value, 1)));
}

}  // namespace tidemark::test
