#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace tidemark {

// Merges the text of several sources into one stream whose lines each come from one source. The
// functions return the text to append to that stream.
//
// An incomplete line normally waits for its end. It is shown earlier if it redraws itself, as a
// progress bar does, or if it was flushed on purpose and either the stream is interactive or no
// other source prints. If another source then has text, the incomplete line is broken.
class LineMerger {
 public:
  using SourceId = uint64_t;
  using TimePoint = std::chrono::steady_clock::time_point;

  // A longer line is passed on in pieces.
  static constexpr size_t kMaxLineSize = size_t{16} << 20;

  // With `is_sole_writer`, no text other than this merger's can follow its last line.
  explicit LineMerger(bool is_interactive, bool is_sole_writer = false)
      : is_interactive_(is_interactive), is_sole_writer_(is_sole_writer) {}

  [[nodiscard]] std::string append_text(SourceId source_id, std::string_view text, TimePoint now);
  // Completes the source's last line. For a sole writer or binary data, the newline is added only
  // before further text.
  [[nodiscard]] std::string close_source(SourceId source_id);
  // Returns the incomplete lines that are due. The owner calls it periodically.
  [[nodiscard]] std::string take_due_text(TimePoint now);
  bool has_pending_text() const;
  // Another job prints the incomplete lines that are withheld, or all.
  void discard_withheld_lines();
  void discard_incomplete_lines();

 protected:
  // The source's incomplete line, as far as no function has returned it.
  std::string_view get_pending_text(SourceId source_id) const;
  void discard_pending_text(SourceId source_id);
  // The incomplete line of a suspended source is never due.
  void set_source_suspended(SourceId source_id, bool is_suspended);
  // Nor is a withheld one, but its source counts as one that prints.
  void set_line_withheld(SourceId source_id, bool is_withheld);
  bool is_line_withheld(SourceId source_id) const;

 private:
  struct Source {
    std::string pending_text;
    TimePoint pending_since;
    bool is_redrawing = false;
    // If true, the line was probably cut by a full buffer of the writer.
    bool is_end_of_block = false;
    bool is_suspended = false;
    bool is_withheld = false;
    bool has_null_byte = false;
  };

  std::string take_text(SourceId source_id, size_t size);

  bool is_interactive_;
  bool is_sole_writer_;
  // The map has the open sources that have printed something.
  std::map<SourceId, Source> sources_;
  // The stream ends with an incomplete line of this source.
  std::optional<SourceId> line_owner_;
};

}  // namespace tidemark
