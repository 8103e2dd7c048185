#include "node/checkpoints/file_delta.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/pages.h"

namespace tidemark {
namespace {

constexpr size_t kAlignment = 8;
constexpr size_t kKeySize = 128;
// This many bytes after a match are searched. Each later search covers one page, and follows a gap
// of kSkipFactor times the distance to that match.
constexpr size_t kFirstSearchSize = 3 * kPageSize;
constexpr size_t kSkipFactor = 3;

size_t hash_key(const std::byte* bytes) { return compute_checksum(bytes, kKeySize, 0); }

}  // namespace

uint64_t FileDelta::get_decoded_size() const {
  uint64_t size = 0;
  for (const Piece& piece : pieces) size += piece.new_bytes.size() + piece.base_size;
  return size;
}

Bytes FileDelta::decode_bytes(const BaseReader& read_base) const {
  return Bytes::create(get_decoded_size(), [&](std::span<std::byte> output) {
    auto position = output.begin();
    for (const Piece& piece : pieces) {
      position = std::ranges::copy(piece.new_bytes.get_view(), position).out;
      const Bytes old_bytes = read_base(piece.base_offset, piece.base_size);
      position = std::ranges::copy(old_bytes.get_view(), position).out;
    }
  });
}

FileDeltaEncoder::FileDeltaEncoder(BaseReader read_base, uint64_t base_size)
    : read_base_(std::move(read_base)), base_size_(base_size) {
  for (uint64_t offset = 0; offset + kKeySize <= base_size; offset += kPageSize) {
    offsets_.emplace(hash_key(read_base_(offset, kKeySize).data()), offset);
  }
}

size_t FileDeltaEncoder::measure_match(std::span<const std::byte> bytes,
                                       uint64_t base_offset) const {
  const size_t max_size = std::min<uint64_t>(bytes.size(), base_size_ - base_offset);
  size_t size = 0;
  while (size < max_size) {
    // A short match reads little, and a long one in few calls.
    const size_t read_size = std::min(max_size - size, std::max(size, kPageSize));
    const Bytes base = read_base_(base_offset + size, read_size);
    if (std::memcmp(base.data(), &bytes[size], read_size) != 0) {
      const auto end = std::mismatch(base.data(), base.data() + read_size, &bytes[size]).first;
      return (size + (end - base.data())) / kAlignment * kAlignment;
    }
    size += read_size;
  }
  return size;
}

size_t FileDeltaEncoder::measure_preceding_match(std::span<const std::byte> bytes,
                                                 uint64_t base_end) const {
  const size_t max_size = std::min<uint64_t>(bytes.size(), base_end);
  const Bytes base = read_base_(base_end - max_size, max_size);
  const std::span<const std::byte> base_view = base.get_view();
  const auto end = std::mismatch(base_view.rbegin(), base_view.rend(), bytes.rbegin()).first;
  return (end - base_view.rbegin()) / kAlignment * kAlignment;
}

FileDelta FileDeltaEncoder::encode_bytes(const Bytes& bytes) const {
  FileDelta delta;
  const std::span<const std::byte> view = bytes.get_view();
  size_t new_begin = 0;
  for (size_t offset = 0, search_end = kFirstSearchSize; offset + kKeySize <= view.size();) {
    const auto candidate = offsets_.find(hash_key(&view[offset]));
    const size_t size =
        candidate == offsets_.end() ? 0 : measure_match(view.subspan(offset), candidate->second);
    if (size == 0) {
      offset += kAlignment;
      if (offset < search_end) continue;
      // Searching a byte costs more than sending it, so a long run of new bytes is only sampled.
      offset += kSkipFactor * (offset - new_begin);
      search_end = offset + kPageSize + kKeySize;
      continue;
    }
    const size_t prefix_size =
        measure_preceding_match(view.subspan(new_begin, offset - new_begin), candidate->second);
    delta.pieces.push_back({bytes.get_slice(new_begin, offset - prefix_size - new_begin),
                            candidate->second - prefix_size,
                            static_cast<uint32_t>(prefix_size + size)});
    new_begin = offset += size;
    search_end = offset + kFirstSearchSize;
  }
  delta.pieces.push_back({bytes.get_slice(new_begin, bytes.size() - new_begin)});
  return delta;
}

}  // namespace tidemark
