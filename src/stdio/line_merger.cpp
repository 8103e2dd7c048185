#include "stdio/line_merger.h"

#include <algorithm>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// stdio writes to a pipe in blocks of at least this size.
constexpr size_t kMinBlockSize = 4096;
constexpr auto kInteractiveDelay = 50ms;
constexpr auto kSoleSourceDelay = 1s;
constexpr LineMerger::SourceId kClosedSourceId = UINT64_MAX;

}  // namespace

std::string LineMerger::append_text(SourceId source_id, std::string_view text, TimePoint now) {
  Source& source = sources_[source_id];
  const std::string_view last_line = text.substr(text.rfind('\n') + 1);
  const bool has_line_end = last_line.size() < text.size();
  if (has_line_end || source.pending_text.empty()) source.pending_since = now;
  source.is_redrawing = (source.is_redrawing && !has_line_end) ||
                        last_line.find_first_of("\r\b") != std::string_view::npos;
  source.is_end_of_block = text.size() >= kMinBlockSize;
  source.has_null_byte |= text.find('\0') != std::string_view::npos;
  const size_t size = source.pending_text.append(text).size();
  if (size > kMaxLineSize) return take_text(source_id, size);
  return has_line_end ? take_text(source_id, size - last_line.size()) : "";
}

std::string LineMerger::close_source(SourceId source_id) {
  const Source& source = sources_[source_id];
  std::string text;
  if (is_sole_writer_ || source.has_null_byte) {
    if (!source.pending_text.empty()) text = take_text(source_id, source.pending_text.size());
    if (line_owner_ == source_id) line_owner_ = kClosedSourceId;
  } else if (line_owner_ == source_id || !source.pending_text.empty()) {
    text = append_text(source_id, "\n", {});
  }
  sources_.erase(source_id);
  return text;
}

std::string LineMerger::take_due_text(TimePoint now) {
  std::string text;
  const auto active_count =
      std::ranges::count_if(sources_, [](const auto& entry) { return !entry.second.is_suspended; });
  for (const auto& [source_id, source] : sources_) {
    const auto age = now - source.pending_since;
    if (source.is_suspended || source.is_withheld || source.pending_text.empty() ||
        age < kInteractiveDelay) {
      continue;
    }
    const bool is_flushed = !source.is_end_of_block && source.pending_text.size() < kMinBlockSize;
    const bool is_sole_source = active_count == 1 && age >= kSoleSourceDelay;
    if (source.is_redrawing || (is_flushed && (is_interactive_ || is_sole_source))) {
      text += take_text(source_id, source.pending_text.size());
    }
  }
  return text;
}

bool LineMerger::has_pending_text() const {
  return std::any_of(sources_.begin(), sources_.end(), [](const auto& entry) {
    return !entry.second.is_suspended && !entry.second.pending_text.empty();
  });
}

void LineMerger::discard_withheld_lines() {
  for (auto& [source_id, source] : sources_) {
    if (source.is_withheld) source.pending_text.clear();
  }
}

void LineMerger::discard_incomplete_lines() {
  for (auto& [source_id, source] : sources_) source.pending_text.clear();
}

void LineMerger::set_line_withheld(SourceId source_id, bool is_withheld) {
  if (sources_.contains(source_id)) sources_.at(source_id).is_withheld = is_withheld;
}

bool LineMerger::is_line_withheld(SourceId source_id) const {
  return sources_.contains(source_id) && sources_.at(source_id).is_withheld;
}

std::string_view LineMerger::get_pending_text(SourceId source_id) const {
  const auto source = sources_.find(source_id);
  return source != sources_.end() ? source->second.pending_text : std::string_view();
}

void LineMerger::discard_pending_text(SourceId source_id) {
  if (sources_.contains(source_id)) sources_.at(source_id).pending_text.clear();
}

void LineMerger::set_source_suspended(SourceId source_id, bool is_suspended) {
  if (is_suspended || sources_.contains(source_id)) sources_[source_id].is_suspended = is_suspended;
}

std::string LineMerger::take_text(SourceId source_id, size_t size) {
  std::string& pending_text = sources_.at(source_id).pending_text;
  std::string text = line_owner_ && line_owner_ != source_id ? "\n" : "";
  text.append(pending_text, 0, size);
  pending_text.erase(0, size);
  line_owner_ = text.ends_with('\n') ? std::nullopt : std::optional(source_id);
  return text;
}

}  // namespace tidemark
