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

// Frames, the handshake and diffs.
std::vector<FuzzTarget> get_stream_targets();
// What common/serialization.h decodes.
std::vector<FuzzTarget> get_message_targets();
// Snapshots, process images, host lists and Slurm's variables.
std::vector<FuzzTarget> get_file_targets();

inline std::vector<FuzzTarget> get_fuzz_targets() {
  std::vector<FuzzTarget> targets;
  for (const auto& group : {get_stream_targets(), get_message_targets(), get_file_targets()}) {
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

}  // namespace tidemark::test
