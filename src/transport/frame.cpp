#include "transport/frame.h"

#include <algorithm>
#include <climits>

#include "common/check.h"
#include "common/checksum.h"
#include "common/serialization.h"

namespace tidemark::transport {
namespace {

constexpr size_t kBatchSize = size_t{192} << 10;
// The reader of a larger payload would change its socket's low-water mark twice.
constexpr size_t kMaxBundleSize = size_t{24} << 10;
constexpr size_t kHeaderTextSize = offsetof(FrameHeader, payload_checksum);
static_assert(kHeaderTextSize + FrameCipher::kTagSize == sizeof(FrameHeader));

uint64_t compute_header_checksum(const FrameHeader& header, uint64_t seed) {
  return compute_checksum(&header, offsetof(FrameHeader, header_checksum), seed);
}

iovec to_iovec(const Bytes& bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

size_t get_encrypted_payload_size(const FrameHeader& header) {
  return header.payload_size == 0 ? 0 : header.payload_size + FrameCipher::kTagSize;
}

Bytes encrypt_frame(FrameCipher& cipher, const FrameHeader& header, std::span<const Bytes> pieces) {
  const Bytes header_text(nullptr, std::as_bytes(std::span(&header, 1)).first(kHeaderTextSize));
  const size_t size = sizeof header + get_encrypted_payload_size(header);
  return Bytes::create(size, [&](std::span<std::byte> output) {
    cipher.encrypt_pieces({&header_text, 1}, output.data());
    if (header.payload_size != 0) cipher.encrypt_pieces(pieces, output.data() + sizeof header);
  });
}

const char* find_header_error(const FrameHeader& header) {
  if (header.kind > FrameKind::fragment) return "unknown frame kind";
  if (header.service > Service::diagnosis) return "unknown service";
  const size_t max_size = header.kind == FrameKind::acknowledgement ? 0 : kMaxFrameSize;
  return header.payload_size > max_size ? "payload_size exceeds the limit" : nullptr;
}

}  // namespace

size_t OutgoingMessage::get_size() const {
  size_t size = 0;
  for (const Bytes& piece : pieces) size += piece.size();
  return size;
}

void FrameEncoder::append_frame(const OutgoingMessage& message, uint64_t acknowledgement) {
  if (pending_frames_.empty() && message.get_size() <= kMaxFrameSize)
    return encode_frame(message, acknowledgement);
  std::vector<Bytes> pieces;
  size_t free_size = kMaxFrameSize;
  for (const Bytes& piece : message.pieces) {
    for (size_t offset = 0; offset < piece.size();) {
      if (free_size == 0) {
        pending_frames_.emplace_back(
            OutgoingMessage{.kind = FrameKind::fragment, .pieces = std::exchange(pieces, {})}, 0);
        free_size = kMaxFrameSize;
      }
      const size_t size = std::min(free_size, piece.size() - offset);
      pieces.push_back(piece.get_slice(offset, size));
      offset += size;
      free_size -= size;
    }
  }
  pending_frames_.emplace_back(
      OutgoingMessage{message.kind, message.service, message.sequence, std::move(pieces)},
      acknowledgement);
  encode_pending_frames();
}

void FrameEncoder::encode_pending_frames() {
  for (; !pending_frames_.empty() && !is_full(); pending_frames_.pop_front())
    encode_frame(pending_frames_.front().first, pending_frames_.front().second);
}

void FrameEncoder::encode_frame(const OutgoingMessage& message, uint64_t acknowledgement) {
  FrameHeader header{.sequence = message.sequence,
                     .acknowledgement = acknowledgement,
                     .payload_size = static_cast<uint32_t>(message.get_size()),
                     .kind = message.kind,
                     .service = message.service};
  if (auto* cipher = std::get_if<FrameCipher>(&protection_)) {
    return append_segment(encrypt_frame(*cipher, header, message.pieces));
  }
  const uint64_t seed = std::get<uint64_t>(protection_)++;
  buffers_.resize(message.pieces.size());
  std::transform(message.pieces.begin(), message.pieces.end(), buffers_.begin(), to_iovec);
  header.payload_checksum = compute_checksum(buffers_.data(), buffers_.size(), seed);
  header.header_checksum = compute_header_checksum(header, seed);
  append_segment(Bytes::copy_from(std::as_bytes(std::span(&header, 1))));
  for (const Bytes& piece : message.pieces) append_segment(piece);
}

size_t FrameEncoder::append_bundle(const std::deque<OutgoingMessage>& messages, size_t first_index,
                                   uint64_t acknowledgement) {
  size_t end_index = first_index;
  size_t size = 0;
  for (; end_index < messages.size(); ++end_index) {
    const size_t next_size = size + sizeof(BundledHeader) + messages[end_index].get_size();
    if (next_size > kMaxBundleSize) break;
    size = next_size;
  }
  if (end_index <= first_index + 1) {
    append_frame(messages[first_index], acknowledgement);
    return 1;
  }
  const auto write_messages = [&](std::span<std::byte> output) {
    std::byte* position = output.data();
    for (size_t index = first_index; index < end_index; ++index) {
      const OutgoingMessage& message = messages[index];
      const BundledHeader header{message.sequence, static_cast<uint32_t>(message.get_size()),
                                 message.kind, message.service};
      position = std::ranges::copy(std::as_bytes(std::span(&header, 1)), position).out;
      for (const Bytes& piece : message.pieces)
        position = std::copy_n(piece.data(), piece.size(), position);
    }
  };
  append_frame({.kind = FrameKind::bundle, .pieces = {Bytes::create(size, write_messages)}},
               acknowledgement);
  return end_index - first_index;
}

void FrameEncoder::append_segment(Bytes segment) {
  size_ += segment.size();
  if (!segment.empty()) segments_.push_back(std::move(segment));
}

std::span<iovec> FrameEncoder::get_buffers() {
  buffers_.resize(std::min<size_t>(segments_.size(), IOV_MAX));
  std::transform(segments_.begin(), segments_.begin() + std::ssize(buffers_), buffers_.begin(),
                 to_iovec);
  return buffers_;
}

void FrameEncoder::consume_bytes(size_t size) {
  size_ -= size;
  while (size > 0) {
    Bytes& segment = segments_.front();
    if (size < segment.size()) {
      segment = segment.get_slice(size, segment.size() - size);
      break;
    }
    size -= segment.size();
    segments_.pop_front();
  }
  encode_pending_frames();
}

bool FrameEncoder::is_full() const { return size_ >= kBatchSize || segments_.size() >= IOV_MAX; }

FrameDecoder::FrameDecoder(FrameProtection protection, size_t read_ahead_size)
    : protection_(std::move(protection)), read_ahead_(read_ahead_size) {
  TIDEMARK_CHECK(read_ahead_size >= sizeof(FrameHeader));
}

std::array<std::span<std::byte>, 2> FrameDecoder::get_buffers() {
  std::memmove(read_ahead_.data(), read_ahead_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  return {missing_payload_, std::span(read_ahead_).subspan(end_)};
}

void FrameDecoder::commit_bytes(size_t size) {
  const size_t payload_size = std::min(size, missing_payload_.size());
  missing_payload_ = missing_payload_.subspan(payload_size);
  end_ += size - payload_size;
}

std::optional<Frame> FrameDecoder::take_frame() {
  if (!bundle_.payload.empty()) return take_bundled_frame();
  std::optional<Frame> frame = take_single_frame();
  for (; frame && frame->header.kind == FrameKind::fragment; frame = take_single_frame())
    fragments_.push_back(std::move(frame->payload));
  if (frame && !fragments_.empty()) {
    fragments_.push_back(std::move(frame->payload));
    frame->payload = join_pieces(std::exchange(fragments_, {}));
  }
  if (!frame || frame->header.kind != FrameKind::bundle) return frame;
  bundle_ = std::move(*frame);
  return take_bundled_frame();
}

std::optional<Frame> FrameDecoder::take_single_frame() {
  if (error_ == nullptr && !frame_ && end_ - begin_ >= sizeof(FrameHeader)) begin_frame();
  if (error_ != nullptr || !frame_ || !missing_payload_.empty()) return std::nullopt;
  error_ = verify_payload();
  if (error_ != nullptr) return std::nullopt;
  return std::exchange(frame_, std::nullopt);
}

// The payload is a copy, so that a retained message does not keep the others allocated (I6).
std::optional<Frame> FrameDecoder::take_bundled_frame() {
  const Bytes rest = std::exchange(bundle_.payload, {});
  BundledHeader bundled;
  if (rest.size() >= sizeof bundled) std::memcpy(&bundled, rest.data(), sizeof bundled);
  const size_t size = sizeof bundled + bundled.payload_size;
  const FrameHeader header{bundled.sequence, bundle_.header.acknowledgement, bundled.payload_size,
                           bundled.kind, bundled.service};
  const bool is_message = header.kind == FrameKind::message || header.kind == FrameKind::datagram;
  error_ = size > rest.size() || !is_message ? "malformed bundle" : find_header_error(header);
  if (error_ != nullptr) return std::nullopt;
  if (size < rest.size()) bundle_.payload = rest.get_slice(size, rest.size() - size);
  return Frame{header,
               Bytes::copy_from(rest.get_view().subspan(sizeof bundled, bundled.payload_size))};
}

const char* FrameDecoder::verify_header(FrameHeader& header) {
  if (auto* cipher = std::get_if<FrameCipher>(&protection_)) {
    if (!cipher->decrypt_in_place(std::as_writable_bytes(std::span(&header, 1)))) {
      return "header authentication failed";
    }
  } else if (header.header_checksum !=
             compute_header_checksum(header, std::get<uint64_t>(protection_))) {
    return "header checksum mismatch";
  }
  return find_header_error(header);
}

const char* FrameDecoder::verify_payload() {
  Bytes& payload = frame_->payload;
  if (auto* cipher = std::get_if<FrameCipher>(&protection_)) {
    if (payload.empty()) return nullptr;
    payload = payload.get_slice(0, frame_->header.payload_size);
    return cipher->decrypt_in_place(payload_buffer_) ? nullptr : "payload authentication failed";
  }
  const uint64_t checksum =
      compute_checksum(payload.data(), payload.size(), std::get<uint64_t>(protection_)++);
  return checksum == frame_->header.payload_checksum ? nullptr : "payload checksum mismatch";
}

void FrameDecoder::begin_frame() {
  FrameHeader header;
  std::memcpy(&header, read_ahead_.data() + begin_, sizeof header);
  begin_ += sizeof header;
  error_ = verify_header(header);
  if (error_ != nullptr) return;
  frame_ = Frame{header};
  if (header.payload_size == 0) return;
  const size_t buffer_size = std::holds_alternative<FrameCipher>(protection_)
                                 ? get_encrypted_payload_size(header)
                                 : header.payload_size;
  frame_->payload = Bytes::create(buffer_size, [this](std::span<std::byte> payload) {
    payload_buffer_ = payload;
    const size_t size = std::min(payload.size(), end_ - begin_);
    std::memcpy(payload.data(), read_ahead_.data() + begin_, size);
    begin_ += size;
    missing_payload_ = payload.subspan(size);
  });
}

}  // namespace tidemark::transport
