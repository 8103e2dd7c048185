// What the two ends of a worker's channel exchange.
//
// The channel is two stream sockets and a staging arena. The request socket carries WorkerSettings,
// the requests and their immediate replies. The grant socket carries Granted, so that one thread
// can await it while others fetch. Refused travels on both.
#pragma once

#include <chrono>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <vector>

#include "channel/replay_messages.h"
#include "channel/staging_arena.h"
#include "common/serialization.h"
#include "protocol/types/worker_messages.h"

namespace tidemark {

// Its value lists descriptors: request socket, grant socket, staging arena, node memory.
inline constexpr const char* kChannelVariable = "TIDEMARK_CHANNEL";

// How long an end with a spare core polls before it sleeps. See
// journal/decisions/worker-channel.md.
inline constexpr std::chrono::microseconds kPollingDuration{200};
// The same after a request for a lock, because other workers wait while its holder wakes up.
inline constexpr std::chrono::microseconds kLockPollingDuration{20'000};

// A worker writes only notices to the socket of the grants. The node reads them on demand.
struct Notice {
  enum class Kind : int32_t { process_id, wait_status, checkpoint_file, view_file };
  Kind kind = Kind::process_id;
  // A file is attached as a descriptor instead.
  int32_t value = 0;
};

struct RequestFrame {
  std::variant<WorkerRequest, ReplayReport> request;
  // Unless empty, the bytes of a StageRequest's diffs. The node takes over their references.
  ArenaRange diff_range;
  ArenaRange checked_range;
  TIDEMARK_FIELDS(request, diff_range, checked_range)
};

// A frame from the worker has the stages that it has queued, and at most one other request.
using RequestBatch = std::vector<RequestFrame>;

using FrameSize = uint32_t;

template <class Value>
void append_frame(std::vector<std::byte>& output, const Value& value) {
  const size_t start = output.size();
  output.resize(start + sizeof(FrameSize));
  for (const Bytes& piece : encode_pieces(value)) {
    output.insert(output.end(), piece.data(), piece.data() + piece.size());
  }
  const auto size = static_cast<FrameSize>(output.size() - start - sizeof(FrameSize));
  std::memcpy(output.data() + start, &size, sizeof size);
}

// Splits a byte stream into frames. Its size is bounded by twice the largest frame.
class FrameBuffer {
 public:
  // Never empty. Valid until the next call.
  std::span<std::byte> get_free_space() {
    if (begin_ != 0) std::memmove(bytes_.data(), bytes_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
    if (end_ == bytes_.size()) bytes_.resize(2 * end_);
    return std::span(bytes_).subspan(end_);
  }
  bool is_empty() const { return begin_ == end_; }
  void commit_bytes(size_t size) { end_ += size; }

  std::optional<Bytes> take_frame() {
    FrameSize size = 0;
    if (end_ - begin_ < sizeof size) return std::nullopt;
    std::memcpy(&size, bytes_.data() + begin_, sizeof size);
    if (end_ - begin_ - sizeof size < size) return std::nullopt;
    begin_ += sizeof size + size;
    Bytes frame = Bytes::copy_from(std::span(bytes_).subspan(begin_ - size, size));
    // A worker's checkpoints would otherwise contain its largest reply.
    if (is_empty() && bytes_.size() > kMaxIdleSize) *this = {};
    return frame;
  }

 private:
  static constexpr size_t kMaxIdleSize = size_t{256} << 10;

  std::vector<std::byte> bytes_ = std::vector<std::byte>(size_t{64} << 10);
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace tidemark
