#include "common/serialization.h"

#include <algorithm>
#include <utility>

namespace tidemark {
namespace {

// Below this size a copy is cheaper than a separate piece.
constexpr size_t kMinimumReferenceSize = 2048;
constexpr size_t kFullBufferSize = size_t{64} << 10;

}  // namespace

void PieceWriter::write_raw(const void* data, size_t size) {
  const auto* first = static_cast<const std::byte*>(data);
  if (buffer_.size() + size > buffer_.capacity()) {
    // Growing the buffer for a message of many small diffs would copy them twice more.
    const bool is_large = buffer_.size() >= kFullBufferSize / 8;
    if (buffer_.capacity() >= kFullBufferSize) flush_buffer();
    buffer_.reserve(is_large ? kFullBufferSize : std::max<size_t>(256, 2 * buffer_.size()));
  }
  buffer_.insert(buffer_.end(), first, first + size);
}

void PieceWriter::write_bytes(const Bytes& bytes) {
  const auto size = static_cast<uint32_t>(bytes.size());
  write_raw(&size, sizeof size);
  if (size < kMinimumReferenceSize) return write_raw(bytes.data(), size);
  flush_buffer();
  pieces_.push_back(bytes);
}

std::vector<Bytes> PieceWriter::take_pieces() {
  flush_buffer();
  return std::move(pieces_);
}

void PieceWriter::flush_buffer() {
  if (buffer_.empty()) return;
  if (buffer_.size() >= kFullBufferSize / 2) {
    const auto owner = std::make_shared<const std::vector<std::byte>>(std::exchange(buffer_, {}));
    pieces_.emplace_back(owner, *owner);
    return;
  }
  pieces_.push_back(Bytes::copy_from(buffer_));
  buffer_.clear();
}

void BytesReader::require_bytes(size_t size) const {
  if (size > get_remaining_size()) throw cereal::Exception("truncated message");
}

void BytesReader::read_raw(void* data, size_t size) {
  require_bytes(size);
  if (size != 0) std::memcpy(data, input_.data() + offset_, size);
  offset_ += size;
}

uint32_t BytesReader::read_length() {
  uint32_t length = 0;
  read_raw(&length, sizeof length);
  require_bytes(length);
  return length;
}

Bytes BytesReader::read_bytes() {
  const size_t size = read_length();
  offset_ += size;
  return input_.get_slice(offset_ - size, size);
}

Bytes join_pieces(const std::vector<Bytes>& pieces) {
  if (pieces.size() == 1) return pieces.front();
  size_t size = 0;
  for (const Bytes& piece : pieces) size += piece.size();
  return Bytes::create(size, [&](std::span<std::byte> target) {
    auto position = target.begin();
    for (const Bytes& piece : pieces) position = std::copy_n(piece.data(), piece.size(), position);
  });
}

}  // namespace tidemark
