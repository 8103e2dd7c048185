#include "restart/calls/output_transcript.h"

#include <vector>

#include "restart/calls/call.h"
#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_repair.h"
#include "restart/calls/saved_descriptors.h"
#include "restart/calls/wrapper_pipes.h"

namespace tidemark {
namespace {

constexpr size_t kMaxTranscriptSize = size_t{64} << 20;
constexpr size_t kChunkSize = size_t{64} << 10;

struct Transcript {
  std::vector<std::string> chunks;
  size_t size = 0;
  // The standard error is the same pipe.
  bool has_error_stream = false;
};

// Never destroyed: exit handlers print too.
constinit Transcript* transcript = nullptr;
constinit std::atomic<bool> is_complete = false;
constinit std::atomic<bool> is_being_extended = false;
constinit std::atomic<bool> has_gap = false;

void abandon_output_transcript() {
  is_complete = false;
  has_gap = true;
}

// Returns 0 unless `descriptor` is a pipe.
ino_t get_pipe_inode(int descriptor) {
  const struct stat status = get_descriptor_status(descriptor).status;
  return S_ISFIFO(status.st_mode) ? status.st_ino : 0;
}

void append_bytes(const std::byte* data, size_t size) {
  std::vector<std::string>& chunks = transcript->chunks;
  for (std::string_view text(reinterpret_cast<const char*>(data), size); !text.empty();) {
    if (transcript->size % kChunkSize == 0) chunks.emplace_back().reserve(kChunkSize);
    const std::string_view part = text.substr(0, kChunkSize - chunks.back().size());
    chunks.back() += part;
    transcript->size += part.size();
    text.remove_prefix(part.size());
  }
}

}  // namespace

void start_output_transcript() {
  finish_pipe_watch();
  // The later output is still repeated, because a filter's file would otherwise lose that too.
  has_gap = take_unlogged_output();
  if (!is_wrapper_pipe(STDOUT_FILENO)) return;
  transcript = new Transcript{.has_error_stream =
                                  get_pipe_inode(STDERR_FILENO) == get_pipe_inode(STDOUT_FILENO)};
  is_complete = true;
}

void extend_output_transcript(const Call& call, int stream, size_t size) {
  if (stream == STDIN_FILENO || !is_wrapper_pipe(stream)) return;
  // Another filter may write to the node's standard output too.
  if (!is_complete || (stream == STDERR_FILENO && !transcript->has_error_stream)) {
    return abandon_output_transcript();
  }
  // The order of concurrent writes is unknown.
  if (is_being_extended.exchange(true)) return abandon_output_transcript();
  if (transcript->size + size <= kMaxTranscriptSize) {
    for_each_segment(call.get_segments(), size, append_bytes);
  } else {
    abandon_output_transcript();
    transcript->chunks.clear();
  }
  is_being_extended = false;
}

void check_subprocess_output() {
  finish_pipe_watch();
  if (take_unlogged_output()) abandon_output_transcript();
}

bool has_output_transcript_gap() { return has_gap; }

std::optional<uint64_t> get_output_transcript_size() {
  return is_complete ? std::optional(transcript->size) : std::nullopt;
}

bool repeats_filter_input() {
  if (get_output_transcript_size().value_or(0) != 0) return true;
  for (CallRecordReader reader = log_state.reader; !reader.is_at_end(); reader.consume_record()) {
    const CallRecord& record = *reader.peek_record();
    if (record.stream > STDIN_FILENO && is_wrapper_pipe(record.stream)) return true;
  }
  return false;
}

void repeat_output_transcript() {
  if (!is_complete) return;
  for (std::string& chunk : transcript->chunks) {
    const iovec segment{chunk.data(), chunk.size()};
    const long result =
        write_segments(get_stream_copy(STDOUT_FILENO), {&segment, 1}, chunk.size(), -1);
    if (result < 0) {
      fail_replay(FixedMessage("its output cannot be written to the wrapper's filter again: {}",
                               std::strerror(static_cast<int>(-result))));
    }
    log_state.options.report_progress();
  }
}

}  // namespace tidemark
