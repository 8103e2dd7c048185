#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

namespace tidemark {

enum class FilterEvent : uint8_t {
  none,
  // A restarted filter gets all of its input again, and no other process prints beside it.
  repetition_started,
  // From here on, the filter and the wrapper may print their epilogues.
  program_finalized,
  // The node has outlived an unfinished program, so the stream may end with such epilogues.
  program_failed,
};

// Compares one stream with its repetition by a filter that may add times, which have other digits.
class FilterRepetition {
 public:
  void apply_event(FilterEvent event);
  // `text` is the next part of the stream that leaves the tail, with which repetitions are
  // compared.
  void extend_prefix(std::string_view text);
  // Precedes the comparison of `text`, which begins at `offset` of the stream.
  void record_piece(uint64_t offset, std::string_view text);
  bool is_same_byte(char taken, char repeated) const;
  // The repetition has differed in the first of `lines`, which were the end of the stream.
  void record_mismatch(std::string_view lines);
  // Returns whether `text`, which extends the stream, repeats one of those lines with other
  // numbers.
  bool check_new_text(std::string_view text);

 private:
  // The first bytes of the prefix. A repetition begins after the wrapper's own first lines.
  std::string head_;
  uint64_t prefix_size_ = 0;
  uint64_t prefix_hash_ = 0;
  bool is_repeating_ = false;
  bool may_have_epilogue_ = false;
  // Like `prefix_hash_`, from the first piece of the repetition on.
  std::optional<uint64_t> repeated_hash_;
  // These lines have no digits.
  std::set<std::string> mismatched_lines_;
  std::string incomplete_line_;
};

}  // namespace tidemark
