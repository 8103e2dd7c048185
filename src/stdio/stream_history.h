#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark {

// Identifies a text except for its spaces and the values and widths of its numbers.
struct TextDigest {
  // It grows with each byte.
  struct Position {
    // A token is a run of digits, or one byte other than a space.
    uint64_t token_count = 0;
    // The text ends with this many spaces, or digits.
    uint64_t space_count = 0;
    uint64_t digit_count = 0;

    auto operator<=>(const Position&) const = default;
  };

  void append_text(std::string_view text);

  Position position;
  uint64_t hash = 0;
};

// What a StreamMerger remembers of a stream in order to recognize its repetition.
struct StreamHistory {
  static constexpr size_t kTailSize = 4096;

  void append_text(std::string_view text);
  uint64_t get_tail_offset() const { return end_offset - tail.size(); }
  TextDigest compute_digest() const;

  uint64_t end_offset = 0;
  // The first bytes, and the last ones before `end_offset`.
  std::string head;
  std::string tail;
  // Of the bytes before `tail`.
  TextDigest prefix_digest;
};

}  // namespace tidemark
