// The byte stream of an authenticated connection: a sequence of headers, each with its payload.
// No I/O. Each object is used by one thread.
#pragma once

#include <sys/uio.h>

#include <array>
#include <deque>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "transport/frame_cipher.h"
#include "transport/transport.h"

namespace tidemark::transport {

// A bundle carries several messages and datagrams. Fragments precede the frame with the end of a
// payload that exceeds kMaxFrameSize. Only the encoder and the decoder see these two kinds.
enum class FrameKind : uint8_t { acknowledgement, message, datagram, bundle, fragment };

inline constexpr size_t kMaxFrameSize = size_t{2} << 20;

struct OutgoingMessage {
  FrameKind kind = FrameKind::acknowledgement;
  Service service{};
  uint64_t sequence = 0;
  std::vector<Bytes> pieces;

  size_t get_size() const;
};

struct FrameHeader {
  uint64_t sequence = 0;
  // Control lane: one more than the last sequence number received. Bulk lane: the number of
  // messages received on this connection.
  uint64_t acknowledgement = 0;
  uint32_t payload_size = 0;
  FrameKind kind{};
  Service service{};
  uint16_t reserved = 0;
  // In an encrypted frame, the tag of the members above replaces both checksums, and a payload that
  // is not empty ends with a tag of its own.
  uint64_t payload_checksum = 0;
  // Covers the members above, so that a corrupt payload_size is never used.
  uint64_t header_checksum = 0;
};
static_assert(sizeof(FrameHeader) == 40);

// Precedes each payload in that of a bundle.
struct BundledHeader {
  uint64_t sequence = 0;
  uint32_t payload_size = 0;
  FrameKind kind{};
  Service service{};
  uint16_t reserved = 0;
};
static_assert(sizeof(BundledHeader) == 16);

struct Frame {
  FrameHeader header;
  Bytes payload;
};

// Either the seed of the checksums or the cipher. Frame n is checksummed with the seed plus n,
// which exposes a missing or repeated frame.
using FrameProtection = std::variant<uint64_t, FrameCipher>;

class FrameEncoder {
 public:
  explicit FrameEncoder(FrameProtection protection) : protection_(std::move(protection)) {}

  // Encrypts the pieces of `message` into a buffer, or else shares them. It encodes each further
  // fragment only when the earlier ones are nearly written.
  void append_frame(const OutgoingMessage& message, uint64_t acknowledgement);
  // Appends one frame with as many `messages` from `first_index` on as fit, and at least one.
  // Returns their number. A frame costs more to encrypt than a small message.
  size_t append_bundle(const std::deque<OutgoingMessage>& messages, size_t first_index,
                       uint64_t acknowledgement);
  // The first unwritten bytes, for one sendmsg(). Valid until the next call of any function.
  std::span<iovec> get_buffers();
  void consume_bytes(size_t size);

  bool is_empty() const { return segments_.empty(); }
  // Holds enough for an efficient system call.
  bool is_full() const;

 private:
  void encode_frame(const OutgoingMessage& message, uint64_t acknowledgement);
  void encode_pending_frames();
  void append_segment(Bytes segment);

  FrameProtection protection_;
  // With their acknowledgements. Empty unless is_full().
  std::deque<std::pair<OutgoingMessage, uint64_t>> pending_frames_;
  std::deque<Bytes> segments_;
  size_t size_ = 0;
  std::vector<iovec> buffers_;
};

// Usage: read into get_buffers(), call commit_bytes(), then take_frame() until it returns nothing.
class FrameDecoder {
 public:
  // Only bytes that arrive in the read-ahead buffer are copied. With the minimum `read_ahead_size`,
  // sizeof(FrameHeader), every payload is read straight into its final allocation, and decrypted
  // there.
  FrameDecoder(FrameProtection protection, size_t read_ahead_size);

  std::array<std::span<std::byte>, 2> get_buffers();
  void commit_bytes(size_t size);
  std::optional<Frame> take_frame();

  // Null unless the stream is malformed, after which there are no more frames.
  const char* get_error() const { return error_; }
  bool has_partial_payload() const { return frame_.has_value() || !fragments_.empty(); }

 private:
  void begin_frame();
  std::optional<Frame> take_single_frame();
  std::optional<Frame> take_bundled_frame();
  // These two decrypt if necessary, and return an error or null.
  const char* verify_header(FrameHeader& header);
  const char* verify_payload();

  FrameProtection protection_;
  std::vector<std::byte> read_ahead_;
  // The undecoded range of read_ahead_.
  size_t begin_ = 0;
  size_t end_ = 0;
  std::optional<Frame> frame_;
  // The allocation of the payload of `frame_`, including its tag, and its part that is not read
  // yet.
  std::span<std::byte> payload_buffer_;
  std::span<std::byte> missing_payload_;
  // Its payload has the messages that take_frame() has yet to return.
  Frame bundle_;
  std::vector<Bytes> fragments_;
  const char* error_ = nullptr;
};

}  // namespace tidemark::transport
