// Encodes the parts of a file as ranges of a similar one. Two commit checkpoints of a rank differ
// in few pages, but a change of its mappings shifts all later ones.
#pragma once

#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

#include "common/bytes.h"
#include "common/fields.h"

namespace tidemark {

// Returns the `size` bytes at `offset` of the base file, or throws.
using BaseReader = std::function<Bytes(uint64_t offset, size_t size)>;

struct FileDelta {
  // New bytes, followed by a range of the base.
  struct Piece {
    Bytes new_bytes;
    uint64_t base_offset = 0;
    uint32_t base_size = 0;
    TIDEMARK_FIELDS(new_bytes, base_offset, base_size)
  };
  std::vector<Piece> pieces;
  // It is set if the file begins with the whole base, and has the number of the part's first bytes
  // that are in the base. The pieces omit them.
  std::optional<uint32_t> shared_size;

  uint64_t get_decoded_size() const;
  Bytes decode_bytes(const BaseReader& read_base) const;
  TIDEMARK_FIELDS(pieces, shared_size)
};

// Finds ranges that have moved by multiples of 8 bytes, and compares them byte by byte. It may miss
// one that is shorter than three times the preceding run of new bytes.
class FileDeltaEncoder {
 public:
  // Indexes the first `base_size` bytes of the base, in about 1% of their size.
  FileDeltaEncoder(BaseReader read_base, uint64_t base_size);

  FileDelta encode_bytes(const Bytes& bytes) const;

 private:
  // The length of the common prefix of `bytes` and the base at `base_offset`.
  size_t measure_match(std::span<const std::byte> bytes, uint64_t base_offset) const;
  // The length of the common suffix of `bytes` and the base before `base_end`.
  size_t measure_preceding_match(std::span<const std::byte> bytes, uint64_t base_end) const;

  BaseReader read_base_;
  uint64_t base_size_;
  // The offset of each page of the base, by the hash of its first bytes.
  std::unordered_map<size_t, uint64_t> offsets_;
};

}  // namespace tidemark
