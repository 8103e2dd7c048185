#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "stdio/stream_history.h"

namespace tidemark {

enum class FilterEvent : uint8_t {
  none,
  // A restarted filter gets all of its input again, and no other process prints beside it.
  repetition_started,
  // From here on, the filter and the wrapper may print their epilogues.
  program_finalized,
  // The node has outlived an unfinished program, so the stream may end with such epilogues.
  program_failed,
  // The stream has bytes of the program's standard error, which the filter does not repeat.
  filter_bypassed,
};

// Compares one stream with its repetition by a filter that may add times, which are other numbers.
class FilterRepetition {
 public:
  struct Piece {
    uint64_t offset = 0;
    std::string text;
  };

  void apply_event(FilterEvent event);
  // Returns nothing unless `text` at `offset` continues a filter's repetition of `history`. It
  // otherwise returns what to pass on instead, which is empty until the repetition is as long as
  // `history`. If both have the same TextDigest, `history` takes the repetition's bytes and
  // offsets, and the result has the rest of `text`. If not, it is that of cancel_alignment().
  std::optional<Piece> align_piece(StreamHistory& history, uint64_t offset, std::string_view text);
  // Returns the bytes that align_piece() has withheld, for a comparison by their offsets.
  Piece cancel_alignment();
  // The repetition has differed in the first of `lines`, which were the end of the stream.
  void record_mismatch(std::string_view lines);
  // Returns whether `text`, which extends the stream, repeats one of those lines with other
  // additions of the filter.
  bool check_new_text(std::string_view text);

 private:
  struct Alignment {
    uint64_t start_offset = 0;
    StreamHistory history;
    TextDigest digest;
    // Of the original stream, when it had `expected_size` bytes.
    TextDigest expected_digest;
    uint64_t expected_size = 0;
    Piece withheld_piece;
  };

  // Returns the parts by which check_new_text() recognizes `line`.
  std::set<std::string> list_line_keys(const std::string& line) const;

  bool is_repeating_ = false;
  // The stream may have lines that the filter does not repeat, so numbers must be equal.
  bool may_have_other_lines_ = false;
  bool has_finalized_ = false;
  // The program had finalized before this repetition, so the stream may end with an epilogue.
  bool follows_finalization_ = false;
  bool compares_whole_lines_ = false;
  std::optional<Alignment> alignment_;
  // The keys of lines without their digits.
  std::set<std::string> mismatched_keys_;
  std::string incomplete_line_;
};

}  // namespace tidemark
