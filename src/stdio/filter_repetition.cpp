#include "stdio/filter_repetition.h"

#include <utility>

namespace tidemark {
namespace {

constexpr size_t kHeadSize = 4096;
constexpr size_t kMaxLineSize = 8192;

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// All digits count as equal.
uint64_t extend_hash(uint64_t hash, std::string_view text) {
  constexpr uint64_t kMultiplier = 0x100000001b3;
  for (const char character : text) {
    hash = (hash ^ static_cast<unsigned char>(is_digit(character) ? '0' : character)) * kMultiplier;
  }
  return hash;
}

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
  if (event == FilterEvent::program_failed) may_have_epilogue_ = true;
  // Without an earlier epilogue, a slow filter may still repeat the stream after the finalization.
  is_repeating_ =
      event == FilterEvent::repetition_started || (is_repeating_ && !may_have_epilogue_);
  if (event == FilterEvent::repetition_started) repeated_hash_.reset();
  mismatched_lines_.clear();
}

void FilterRepetition::extend_prefix(std::string_view text) {
  head_ += text.substr(0, kHeadSize - head_.size());
  prefix_size_ += text.size();
  prefix_hash_ = extend_hash(prefix_hash_, text);
}

void FilterRepetition::record_piece(uint64_t offset, std::string_view text) {
  if (!is_repeating_) return;
  if (!repeated_hash_) repeated_hash_ = extend_hash(0, std::string_view(head_).substr(0, offset));
  if (offset < prefix_size_)
    repeated_hash_ = extend_hash(*repeated_hash_, text.substr(0, prefix_size_ - offset));
}

bool FilterRepetition::is_same_byte(char taken, char repeated) const {
  return taken == repeated ||
         (is_repeating_ && !may_have_epilogue_ && repeated_hash_ == prefix_hash_ &&
          is_digit(taken) && is_digit(repeated));
}

void FilterRepetition::record_mismatch(std::string_view lines) {
  if (!is_repeating_) return;
  std::string line;
  split_lines(line, lines, [this](std::string text) { mismatched_lines_.insert(std::move(text)); });
  incomplete_line_.clear();
}

bool FilterRepetition::check_new_text(std::string_view text) {
  if (std::exchange(is_repeating_, false)) may_have_epilogue_ = false;
  if (mismatched_lines_.empty()) return false;
  bool has_repeated_line = false;
  split_lines(incomplete_line_, text, [&](const std::string& line) {
    has_repeated_line |= mismatched_lines_.contains(line);
  });
  if (has_repeated_line) mismatched_lines_.clear();
  return has_repeated_line;
}

}  // namespace tidemark
