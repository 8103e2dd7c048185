#include "restart/calls/output_transcript.h"

#include <vector>

#include "restart/calls/call.h"
#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_repair.h"
#include "restart/calls/saved_descriptors.h"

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
  const ino_t output = get_pipe_inode(STDOUT_FILENO);
  const ino_t error = get_pipe_inode(STDERR_FILENO);
  const CallLogOptions& options = log_state.options;
  const bool has_filter = options.node_output_inode != 0 && output != 0 &&
                          output != options.node_output_inode && output != options.node_error_inode;
  // Any other pipe may lead to the node's standard output too.
  if (!has_filter || (error != 0 && error != output && error != options.node_error_inode)) return;
  transcript = new Transcript{.has_error_stream = error == output};
  is_complete = true;
}

void extend_output_transcript(const Call& call, int stream, size_t size) {
  if (!is_complete || stream == STDIN_FILENO ||
      (stream == STDERR_FILENO && !transcript->has_error_stream)) {
    return;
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

void abandon_output_transcript() { is_complete = false; }

std::optional<uint64_t> get_output_transcript_size() {
  return is_complete ? std::optional(transcript->size) : std::nullopt;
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
