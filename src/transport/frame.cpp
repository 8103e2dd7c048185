#include "transport/frame.h"

#include <algorithm>
#include <climits>

#include "common/check.h"
#include "common/checksum.h"

namespace tidemark::transport {
namespace {

constexpr size_t kBatchSize = size_t{192} << 10;

uint64_t compute_header_checksum(const FrameHeader& header, uint64_t seed) {
  return compute_checksum(&header, offsetof(FrameHeader, header_checksum), seed);
}

iovec to_iovec(const Bytes& bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

const char* find_header_error(const FrameHeader& header, ChecksumSeed seed) {
  if (seed && header.header_checksum != compute_header_checksum(header, *seed)) {
    return "header checksum mismatch";
  }
  if (header.kind > FrameKind::datagram) return "unknown frame kind";
  if (header.service > Service::diagnosis) return "unknown service";
  const size_t max_size = header.kind == FrameKind::acknowledgement ? 0 : kMaxMessageSize;
  return header.payload_size > max_size ? "payload_size exceeds the limit" : nullptr;
}

}  // namespace

size_t OutgoingMessage::get_size() const {
  size_t size = 0;
  for (const Bytes& piece : pieces) size += piece.size();
  return size;
}

void FrameEncoder::append_frame(const OutgoingMessage& message, uint64_t acknowledgement) {
  FrameHeader header{.sequence = message.sequence,
                     .acknowledgement = acknowledgement,
                     .payload_size = static_cast<uint32_t>(message.get_size()),
                     .kind = message.kind,
                     .service = message.service};
  if (seed_) {
    buffers_.resize(message.pieces.size());
    std::transform(message.pieces.begin(), message.pieces.end(), buffers_.begin(), to_iovec);
    header.payload_checksum = compute_checksum(buffers_.data(), buffers_.size(), *seed_);
    header.header_checksum = compute_header_checksum(header, (*seed_)++);
  }
  segments_.push_back(Bytes::copy_from(std::as_bytes(std::span(&header, 1))));
  for (const Bytes& piece : message.pieces) {
    if (!piece.empty()) segments_.push_back(piece);
  }
  size_ += sizeof header + header.payload_size;
}

std::span<iovec> FrameEncoder::get_buffers() {
  buffers_.resize(std::min<size_t>(segments_.size(), IOV_MAX));
  std::transform(segments_.begin(), segments_.begin() + std::ssize(buffers_), buffers_.begin(),
                 to_iovec);
  return buffers_;
}

std::span<const std::byte> FrameEncoder::gather_bytes(std::span<std::byte> scratch) const {
  const size_t size = std::min(size_, scratch.size());
  auto segment = segments_.begin();
  if (size > 0 && segment->size() >= size) return segment->get_view().first(size);
  for (size_t offset = 0; offset < size; offset += segment->size(), ++segment) {
    std::memcpy(&scratch[offset], segment->data(), std::min(segment->size(), size - offset));
  }
  return scratch.first(size);
}

void FrameEncoder::consume_bytes(size_t size) {
  size_ -= size;
  while (size > 0) {
    Bytes& segment = segments_.front();
    if (size < segment.size()) {
      segment = segment.get_slice(size, segment.size() - size);
      return;
    }
    size -= segment.size();
    segments_.pop_front();
  }
}

bool FrameEncoder::is_full() const { return size_ >= kBatchSize || segments_.size() >= IOV_MAX; }

FrameDecoder::FrameDecoder(ChecksumSeed seed, size_t read_ahead_size)
    : seed_(seed), read_ahead_(read_ahead_size) {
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
  if (error_ == nullptr && !frame_ && end_ - begin_ >= sizeof(FrameHeader)) begin_frame();
  if (error_ != nullptr || !frame_ || !missing_payload_.empty()) return std::nullopt;
  const Bytes& payload = frame_->payload;
  if (seed_ && compute_checksum(payload.data(), payload.size(), (*seed_)++) !=
                   frame_->header.payload_checksum) {
    error_ = "payload checksum mismatch";
    return std::nullopt;
  }
  return std::exchange(frame_, std::nullopt);
}

void FrameDecoder::begin_frame() {
  FrameHeader header;
  std::memcpy(&header, read_ahead_.data() + begin_, sizeof header);
  begin_ += sizeof header;
  error_ = find_header_error(header, seed_);
  if (error_ != nullptr) return;
  frame_ = Frame{header};
  if (header.payload_size == 0) return;
  frame_->payload = Bytes::create(header.payload_size, [this](std::span<std::byte> payload) {
    const size_t size = std::min(payload.size(), end_ - begin_);
    std::memcpy(payload.data(), read_ahead_.data() + begin_, size);
    begin_ += size;
    missing_payload_ = payload.subspan(size);
  });
}

}  // namespace tidemark::transport
