#include "restart/files/skipped_lines.h"

#include <set>

#include "restart/descriptors/descriptor_table.h"

namespace tidemark {
namespace {

struct SkippedLines {
  std::string text;
  // The program has repeated or passed the lines before this position.
  size_t position = 0;
  // The program's unfinished line, with which one of the remaining lines begins.
  std::string held_text;
  // The buffers of skipped writes from which the program has written no new line.
  std::set<int64_t> buffer_addresses;
  bool has_new_line = false;
};

// By stream. An entry is null unless the stream has skipped lines.
constinit std::array<SkippedLines*, 3> skipped_lines{};

// Returns -1 unless `call` writes to a stream with skipped lines.
int find_stream(const Call& call) {
  if (call.effect != Effect::write || skipped_lines == decltype(skipped_lines){}) return -1;
  const int stream = get_descriptor_status(call.get_descriptor()).stream;
  return stream >= 0 && skipped_lines[stream] != nullptr ? stream : -1;
}

std::string_view get_first_line(std::string_view text) {
  return text.substr(0, std::min(text.find('\n'), text.size()) + 1);
}

// Returns the part of `text` after its repeated lines.
std::string_view remove_repetition(SkippedLines& lines, std::string_view text) {
  for (size_t position = lines.position; !text.empty() && position < lines.text.size();) {
    const auto line = get_first_line(std::string_view(lines.text).substr(position));
    position += line.size();
    if (text.starts_with(line)) {
      text.remove_prefix(line.size());
      lines.position = position;
    } else if (line.starts_with(text)) {
      lines.held_text = std::exchange(text, {});
    }
  }
  return text;
}

void append_call_bytes(std::string& text, const Call& write) {
  for_each_segment(write.get_segments(), SIZE_MAX, [&](const std::byte* data, size_t size) {
    text.append(reinterpret_cast<const char*>(data), size);
  });
}

}  // namespace

int64_t get_buffer_address(const Call& write) {
  const std::span<const iovec> segments = write.get_segments();
  return segments.empty() ? 0 : reinterpret_cast<int64_t>(segments.front().iov_base);
}

void add_skipped_lines(int stream, const Call& write, int64_t buffer_address) {
  if (skipped_lines[stream] == nullptr) skipped_lines[stream] = new SkippedLines;
  append_call_bytes(skipped_lines[stream]->text, write);
  skipped_lines[stream]->buffer_addresses.insert(buffer_address);
  skipped_lines[stream]->has_new_line = false;
}

void note_new_lines(const Call& call) {
  const int stream = find_stream(call);
  if (stream < 0) return;
  SkippedLines& lines = *skipped_lines[stream];
  lines.has_new_line = true;
  lines.buffer_addresses.erase(get_buffer_address(call));
  if (lines.buffer_addresses.empty() || lines.position == lines.text.size()) {
    delete std::exchange(skipped_lines[stream], nullptr);
  }
}

std::optional<long> write_without_skipped_lines(const Call& call, long (*run_call)(const Call&)) {
  const int stream = find_stream(call);
  if (stream < 0) return std::nullopt;
  SkippedLines& lines = *skipped_lines[stream];
  if (lines.has_new_line && lines.held_text.empty() &&
      !lines.buffer_addresses.contains(get_buffer_address(call))) {
    return std::nullopt;
  }
  std::string text = std::exchange(lines.held_text, {});
  append_call_bytes(text, call);
  std::string_view new_text = remove_repetition(lines, text);
  if (!new_text.empty()) note_new_lines(call);
  while (!new_text.empty()) {
    const long result = run_call(Call(
        *find_call_description(SYS_write),
        {call.get_descriptor(), reinterpret_cast<long>(new_text.data()), std::ssize(new_text)}));
    if (result < 0 && result != -EINTR) return result;
    new_text.remove_prefix(std::max(result, 0L));
  }
  return call.get_buffer_size();
}

}  // namespace tidemark
