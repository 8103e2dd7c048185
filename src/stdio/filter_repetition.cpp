#include "stdio/filter_repetition.h"

#include <utility>

namespace tidemark {
namespace {

constexpr size_t kLineKeySize = 6;
constexpr size_t kMaxLineSize = 8192;

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// Extends `line` by `text` without its digits, and passes on each complete line.
void split_lines(std::string& line, std::string_view text, const auto& on_line) {
  for (const char character : text) {
    if (character == '\n') {
      if (!line.empty()) on_line(std::exchange(line, {}));
    } else if (!is_digit(character) && line.size() < kMaxLineSize) {
      line += character;
    }
  }
}

}  // namespace

void FilterRepetition::apply_event(FilterEvent event) {
  using enum FilterEvent;
  may_have_other_lines_ |= event == program_failed || event == filter_bypassed;
  // Without an earlier epilogue, a slow filter may still repeat the stream after the finalization.
  is_repeating_ = event == repetition_started || (is_repeating_ && !may_have_other_lines_);
  if (event == repetition_started) follows_finalization_ = has_finalized_;
  has_finalized_ |= event == program_finalized;
  // The next filter repeats the withheld bytes.
  if (event != program_finalized) alignment_.reset();
  mismatched_keys_.clear();
}

std::optional<FilterRepetition::Piece> FilterRepetition::align_piece(StreamHistory& history,
                                                                     uint64_t offset,
                                                                     std::string_view text) {
  // A repetition begins after the wrapper's own first lines. A paused node's piece may precede it.
  if (is_repeating_ && !may_have_other_lines_ && offset <= history.head.size() &&
      offset < (alignment_ ? alignment_->start_offset : history.end_offset)) {
    alignment_ = Alignment{.start_offset = offset};
    alignment_->history.append_text(std::string_view(history.head).substr(0, offset));
    alignment_->digest = alignment_->history.compute_digest();
  }
  if (!alignment_ || offset != alignment_->history.end_offset) return std::nullopt;
  Alignment& alignment = *alignment_;
  if (std::exchange(alignment.expected_size, history.end_offset) != history.end_offset)
    alignment.expected_digest = history.compute_digest();
  if (offset == alignment.start_offset || offset < history.get_tail_offset())
    alignment.withheld_piece = {offset};
  alignment.withheld_piece.text += text;

  const TextDigest& expected = alignment.expected_digest;
  size_t size = 0;
  for (TextDigest next = alignment.digest; size < text.size(); ++size) {
    next.append_text(text.substr(size, 1));
    if (next.position > expected.position) break;
    if (next.position.token_count == history.prefix_digest.position.token_count &&
        next.hash != history.prefix_digest.hash) {
      return cancel_alignment();
    }
    alignment.digest = next;
  }
  alignment.history.append_text(text.substr(0, size));
  if (size == text.size() && alignment.digest.position != expected.position) return Piece{};
  if (alignment.digest.hash != expected.hash) return cancel_alignment();
  history = std::move(alignment.history);
  alignment_.reset();
  return Piece{history.end_offset, std::string(text.substr(size))};
}

FilterRepetition::Piece FilterRepetition::cancel_alignment() {
  Piece piece = alignment_ ? std::move(alignment_->withheld_piece) : Piece{};
  alignment_.reset();
  return piece;
}

std::set<std::string> FilterRepetition::list_line_keys(const std::string& line) const {
  if (compares_whole_lines_ || line.size() < kLineKeySize) return {line};
  return {line.substr(0, kLineKeySize), line.substr(line.size() - kLineKeySize) + '\n'};
}

void FilterRepetition::record_mismatch(std::string_view lines) {
  if (!is_repeating_) return;
  // An epilogue may begin or end like a line of the program.
  compares_whole_lines_ = may_have_other_lines_ || follows_finalization_;
  std::string line;
  split_lines(line, lines,
              [this](const std::string& text) { mismatched_keys_.merge(list_line_keys(text)); });
  incomplete_line_.clear();
}

bool FilterRepetition::check_new_text(std::string_view text) {
  if (std::exchange(is_repeating_, false)) may_have_other_lines_ = false;
  if (mismatched_keys_.empty()) return false;
  bool has_repeated_line = false;
  split_lines(incomplete_line_, text, [&](const std::string& line) {
    for (const std::string& key : list_line_keys(line))
      has_repeated_line |= mismatched_keys_.contains(key);
  });
  if (has_repeated_line) mismatched_keys_.clear();
  return has_repeated_line;
}

}  // namespace tidemark
